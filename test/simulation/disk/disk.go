// Package disk simulates a file system that keeps only what was synced. It takes no
// locks, so its callers must run one at a time, as under package scheduler.
package disk

import (
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"time"
)

const (
	// CapacityBytes is the size that a disk reports.
	CapacityBytes = 64 << 30
	// sectorBytes is the unit that a power loss does not tear.
	sectorBytes = 512
)

// Operation is a kind of file system call.
type Operation string

// The operations that Disk.Intercept sees.
const (
	Create Operation = "create"
	Read   Operation = "read"
	Write  Operation = "write"
	Sync   Operation = "sync"
	Rename Operation = "rename"
	Remove Operation = "remove"
)

// Disk implements vfs.FS.
type Disk struct {
	// Intercept is called before an operation takes effect. It may sleep, and its error fails the operation.
	Intercept func(operation Operation, path string) error
	// FreeBytes falls as files grow, and rises as they are removed.
	FreeBytes int64
	// ErrorCount counts the errors of Intercept and of a lack of space.
	ErrorCount int

	root *inode
	// pending are the changes of directories that are not durable, in order.
	pending []directoryChange
}

// inode is a file, or a directory if entries is not nil.
type inode struct {
	modificationTime time.Time
	// wasLinked means that the file may have several names.
	wasLinked bool

	entries, durableEntries map[string]*inode

	data, durableData []byte
	// dirty are the unsynced versions of sectors, in order. cleanCount counts the earlier ones.
	dirty      []sectorWrite
	cleanCount int
}

type sectorWrite struct {
	offset int
	data   []byte
}

// link sets a directory's entry, or deletes it if target is nil.
type link struct {
	directory *inode
	name      string
	target    *inode
}

// directoryChange is atomic. It is durable only if the earlier changes of the same entries are.
type directoryChange []link

// New returns an empty disk.
func New() *Disk {
	return &Disk{Intercept: func(Operation, string) error { return nil }, FreeBytes: CapacityBytes, root: newDirectory()}
}

func newFile() *inode { return &inode{modificationTime: time.Now()} }

func newDirectory() *inode {
	directory := newFile()
	directory.entries, directory.durableEntries = map[string]*inode{}, map[string]*inode{}
	return directory
}

func (n *inode) isDirectory() bool { return n.entries != nil }

func (n *inode) markModified() { n.modificationTime = time.Now() }

// walk visits n and its descendants, parents first.
func (n *inode) walk(name string, visit func(name string, node *inode)) {
	visit(name, n)
	for _, child := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[child].walk(path.Join(name, child), visit)
	}
}

func extendTo(data []byte, size int) []byte {
	return append(data, make([]byte, max(size-len(data), 0))...)
}

func (n *inode) write(data []byte, offset int) {
	end := offset + len(data)
	n.data = extendTo(n.data, end)
	copy(n.data[offset:], data)
	for start := offset / sectorBytes * sectorBytes; start < end; start += sectorBytes {
		n.dirty = append(n.dirty, sectorWrite{start, slices.Clone(n.data[start:min(start+sectorBytes, len(n.data))])})
	}
	n.markModified()
}

// writeBack marks the first count dirty sectors clean, and makes each durable with the given probability.
func (n *inode) writeBack(count int, probability float64) {
	for _, sector := range n.dirty[:count] {
		if rand.Float64() < probability {
			n.durableData = extendTo(n.durableData, sector.offset+len(sector.data))
			copy(n.durableData[sector.offset:], sector.data)
		}
	}
	n.dirty, n.cleanCount = slices.Delete(n.dirty, 0, count), n.cleanCount+count
}

func (l link) applyTo(entries map[string]*inode) {
	if l.target == nil {
		delete(entries, l.name)
	} else {
		entries[l.name] = l.target
	}
}

func (d *Disk) changeDirectories(change ...link) {
	for _, next := range change {
		next.applyTo(next.directory.entries)
		next.directory.markModified()
	}
	d.pending = append(d.pending, change)
}

func (c directoryChange) persist() {
	for _, next := range c {
		next.applyTo(next.directory.durableEntries)
	}
}

func (c directoryChange) sharesEntry(others []link) bool {
	return slices.ContainsFunc(c, func(a link) bool {
		return slices.ContainsFunc(others, func(b link) bool { return a.directory == b.directory && a.name == b.name })
	})
}

func (d *Disk) syncDirectory(directory *inode) {
	var synced, remaining []directoryChange
	var syncedLinks []link
	for _, change := range slices.Backward(d.pending) {
		if slices.ContainsFunc(change, func(l link) bool { return l.directory == directory }) || change.sharesEntry(syncedLinks) {
			synced, syncedLinks = append(synced, change), append(syncedLinks, change...)
		} else {
			remaining = append(remaining, change)
		}
	}
	for _, change := range slices.Backward(synced) {
		change.persist()
	}
	slices.Reverse(remaining)
	d.pending = remaining
}

// drawSurvivalProbability favors the cases in which all or none of the unsynced changes survive.
func drawSurvivalProbability() float64 {
	return []float64{0, 0, 1, rand.Float64(), rand.Float64()}[rand.IntN(5)]
}

// LosePower keeps a random subset of the unsynced sectors and directory changes. Open files must not be used afterwards.
func (d *Disk) LosePower() {
	probability := drawSurvivalProbability()
	var lost []link
	for _, change := range d.pending {
		if rand.Float64() < probability && !change.sharesEntry(lost) {
			change.persist()
		} else {
			lost = append(lost, change...)
		}
	}
	d.pending, probability = nil, drawSurvivalProbability()
	d.root.walk("/", func(_ string, node *inode) {
		node.writeBack(len(node.dirty), probability)
		if rand.Float64() < probability {
			node.durableData = extendTo(node.durableData, len(node.data))
		}
		node.entries, node.data = maps.Clone(node.durableEntries), append(node.data[:0], node.durableData...)
	})
}
