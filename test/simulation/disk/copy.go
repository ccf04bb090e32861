package disk

import (
	"maps"
	"math/rand/v2"
	"path"
	"slices"
)

// CopyFiles returns a new disk with a durable copy of each file, as cp -r makes it. It visits
// each directory's entries in random order and calls pause before each, while d may change.
func (d *Disk) CopyFiles(pause func()) *Disk {
	copied := New()
	copied.root = d.root.copyTree(pause)
	return copied
}

// TakeSnapshot returns a new disk with the present files, as a snapshot of a frozen volume has them.
func (d *Disk) TakeSnapshot() *Disk { return d.CopyFiles(func() {}) }

func (n *inode) copyTree(pause func()) *inode {
	copied := newFile()
	if n.isDirectory() {
		copied = newDirectory()
	}
	copied.data, copied.durableData = slices.Clone(n.data), slices.Clone(n.data)
	names := slices.Collect(maps.Keys(n.entries))
	for _, index := range rand.Perm(len(names)) {
		pause()
		if child := n.entries[names[index]]; child != nil {
			copied.entries[names[index]] = child.copyTree(pause)
		}
	}
	copied.durableEntries = maps.Clone(copied.entries)
	return copied
}

// MixIn durably gives a few random files or directories the content that they have in other,
// where they may be absent. It returns their paths. other must not be used afterwards.
func (d *Disk) MixIn(other *Disk) (names []string) {
	candidates := slices.Concat(d.listTree("/")[1:], other.listTree("/")[1:])
	for range 1 + rand.IntN(3) {
		name := candidates[rand.IntN(len(candidates))]
		if path.Dir(name) != "/" && rand.IntN(2) == 0 {
			name = path.Dir(name)
		}
		replacement, _ := other.findInode(name)
		if entry, err := d.findLink(name); err == nil {
			entry.target = replacement
			d.changeDirectories(entry)
			d.syncDirectory(entry.directory)
			names = append(names, name)
		}
	}
	return names
}

// FlipBit damages a random file, and returns its path and the byte's offset. The path is empty if no file has durable data.
func (d *Disk) FlipBit() (name string, offset int) {
	names := d.listTree("/")
	for _, index := range rand.Perm(len(names)) {
		if node, _ := d.findInode(names[index]); len(node.durableData) > 0 {
			offset, mask := rand.IntN(len(node.durableData)), byte(1)<<rand.IntN(8)
			node.data[offset] ^= mask
			node.durableData[offset] ^= mask
			return names[index], offset
		}
	}
	return "", 0
}
