package copycheck

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const zfsSuperMagic = 0x2fc12fc1

func listSystemVolumeIDs(path string, stat *syscall.Stat_t) []string {
	// Each Btrfs subvolume and ZFS dataset has its own ID. Other file systems
	// derive theirs from the device number, which a reboot can change.
	var fileSystem unix.Statfs_t
	err := unix.Statfs(path, &fileSystem)
	if kind := uint32(fileSystem.Type); err == nil && (kind == unix.BTRFS_SUPER_MAGIC || kind == zfsSuperMagic) {
		return []string{fmt.Sprintf("fsid=%x:%x", fileSystem.Fsid.Val[0], fileSystem.Fsid.Val[1])}
	}
	return listDeviceIDs(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
}

// listDeviceIDs returns the IDs of the block device with the given sysfs directory, and of the devices below it.
func listDeviceIDs(directory string) (ids []string) {
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return nil
	}
	if readAttribute(directory, "partition") != "" {
		directory = filepath.Dir(directory)
	}
	for _, name := range []string{"wwid", "device/wwid", "serial", "device/serial", "dm/uuid"} {
		if value := readAttribute(directory, name); value != "" {
			ids = append(ids, name+"="+url.QueryEscape(value))
		}
	}
	if image, err := getFileIdentity(vfs.Default, readAttribute(directory, "loop/backing_file")); err == nil {
		ids = append(ids, fmt.Sprintf("image=%d:%d", image.Inode, image.BirthTime))
	}
	lowerDevices, _ := os.ReadDir(filepath.Join(directory, "slaves")) // Most devices have none.
	for _, lower := range lowerDevices {
		ids = append(ids, listDeviceIDs(filepath.Join(directory, "slaves", lower.Name()))...)
	}
	return ids
}

// readAttribute returns an empty string for an attribute that the device lacks, or that the process may not read.
func readAttribute(directory, name string) string {
	content, _ := os.ReadFile(filepath.Join(directory, name))
	return strings.TrimSpace(string(content))
}
