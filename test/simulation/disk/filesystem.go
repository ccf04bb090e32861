package disk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func newError(operation Operation, name string, cause error) error {
	return &fs.PathError{Op: string(operation), Path: name, Err: cause}
}

func (d *Disk) intercept(operation Operation, name string) error {
	if err := d.Intercept(operation, name); err != nil {
		d.ErrorCount++
		return newError(operation, name, err)
	}
	return nil
}

func isSeparator(character rune) bool { return character == '/' }

func (d *Disk) findInode(name string) (*inode, error) {
	node := d.root
	for part := range strings.FieldsFuncSeq(path.Clean("/"+name), isSeparator) {
		node = node.entries[part]
		if node == nil {
			return nil, newError("open", name, syscall.ENOENT)
		}
	}
	return node, nil
}

// findLink returns the entry at name, whose target is nil if only its directory exists.
func (d *Disk) findLink(name string) (link, error) {
	directory, err := d.findInode(path.Dir(name))
	if err != nil {
		return link{}, err
	}
	if !directory.isDirectory() {
		return link{}, newError("open", name, syscall.ENOTDIR)
	}
	return link{directory, path.Base(name), directory.entries[path.Base(name)]}, nil
}

// setLink points the entry at name to target, atomically with others, and frees what it pointed to.
func (d *Disk) setLink(name string, target *inode, others ...link) error {
	entry, err := d.findLink(name)
	if err != nil {
		return err
	}
	previous := entry.target
	entry.target = target
	d.changeDirectories(append(others, entry)...)
	if previous != nil {
		previous.walk(name, func(_ string, node *inode) {
			if !node.wasLinked || !d.containsInode(node) {
				d.FreeBytes += int64(len(node.data))
			}
		})
	}
	return nil
}

func (d *Disk) containsInode(target *inode) (exists bool) {
	d.root.walk("/", func(_ string, node *inode) { exists = exists || node == target })
	return exists
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.intercept(Create, name); err != nil {
		return nil, err
	}
	node := newFile()
	if err := d.setLink(name, node); err != nil {
		return nil, err
	}
	return &file{disk: d, node: node, name: name, isWritable: true}, nil
}

// Link implements vfs.FS. The new name is durable only once its directory is synced.
func (d *Disk) Link(oldName, newName string) error {
	if err := d.intercept(Create, newName); err != nil {
		return err
	}
	node, err := d.findInode(oldName)
	if err != nil {
		return err
	}
	if _, err := d.findInode(newName); err == nil {
		return newError(Create, newName, syscall.EEXIST)
	}
	node.wasLinked = true
	return d.setLink(newName, node)
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	node, err := d.findInode(name)
	if err != nil {
		return nil, err
	}
	return &file{disk: d, node: node, name: name}, nil
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if node, err := d.findInode(name); err == nil {
		return &file{disk: d, node: node, name: name, isWritable: true}, nil
	}
	return d.Create(name, category)
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(name string) (vfs.File, error) { return d.Open(name) }

// Remove implements vfs.FS.
func (d *Disk) Remove(name string) error {
	if err := d.intercept(Remove, name); err != nil {
		return err
	}
	node, err := d.findInode(name)
	if err != nil {
		return err
	}
	if len(node.entries) > 0 {
		return newError(Remove, name, syscall.ENOTEMPTY)
	}
	return d.setLink(name, nil)
}

// RemoveAll implements vfs.FS. It is not atomic.
func (d *Disk) RemoveAll(name string) error {
	for _, descendant := range slices.Backward(d.listTree(name)) {
		if err := d.Remove(descendant); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// listTree returns root and the paths below it, parents first.
func (d *Disk) listTree(root string) (names []string) {
	if node, err := d.findInode(root); err == nil {
		node.walk(root, func(name string, _ *inode) { names = append(names, name) })
	}
	return names
}

// Rename implements vfs.FS.
func (d *Disk) Rename(oldName, newName string) error {
	if err := d.intercept(Rename, newName); err != nil {
		return err
	}
	source, err := d.findLink(oldName)
	if err != nil || source.target == nil {
		return newError(Rename, oldName, syscall.ENOENT)
	}
	if replaced, err := d.findInode(newName); err == nil && replaced.isDirectory() {
		return newError(Rename, newName, syscall.EEXIST)
	}
	return d.setLink(newName, source.target, link{directory: source.directory, name: source.name})
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(newName, category)
}

// MkdirAll implements vfs.FS.
func (d *Disk) MkdirAll(name string, mode fs.FileMode) error {
	if _, err := d.findInode(name); err == nil {
		return nil
	}
	if err := d.MkdirAll(path.Dir(name), mode); err != nil {
		return err
	}
	return d.setLink(name, newDirectory())
}

// Lock implements vfs.FS. It excludes nobody, since a disk has one process at a time.
func (d *Disk) Lock(name string) (io.Closer, error) {
	return d.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
}

// List implements vfs.FS. The order is random.
func (d *Disk) List(name string) ([]string, error) {
	node, err := d.findInode(name)
	if err != nil {
		return nil, err
	}
	if !node.isDirectory() {
		return nil, newError("list", name, syscall.ENOTDIR)
	}
	return slices.Collect(maps.Keys(node.entries)), nil
}

// Stat implements vfs.FS.
func (d *Disk) Stat(name string) (vfs.FileInfo, error) {
	opened, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := uint64(min(max(d.FreeBytes, 0), CapacityBytes))
	return vfs.DiskUsage{AvailBytes: free, TotalBytes: CapacityBytes, UsedBytes: CapacityBytes - free}, nil
}

// PathBase implements vfs.FS.
func (*Disk) PathBase(name string) string { return path.Base(name) }

// PathJoin implements vfs.FS.
func (*Disk) PathJoin(elements ...string) string { return path.Join(elements...) }

// PathDir implements vfs.FS.
func (*Disk) PathDir(name string) string { return path.Dir(name) }

// Unwrap implements vfs.FS.
func (*Disk) Unwrap() vfs.FS { return nil }
