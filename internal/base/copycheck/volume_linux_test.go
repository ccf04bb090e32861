package copycheck

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// deviceFS is on the block device that sysfsDirectory describes.
type deviceFS struct {
	vfs.FS
	sysfsDirectory string
}

func (f deviceFS) listVolumeIDs() []string { return listDeviceIDs(f.sysfsDirectory) }

// attributes holds the content of sysfs files, by their path from a device's directory.
type attributes map[string]string

func newDeviceFS(t *testing.T, files attributes) deviceFS {
	directory := filepath.Join(t.TempDir(), "disk", "volume")
	for name, value := range files {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(value+"\n"), 0o600))
	}
	return deviceFS{vfs.Default, directory}
}

func TestUnchangedFilesOnAnotherVolumeAreACopy(t *testing.T) {
	image := attributes{"loop/backing_file": t.TempDir()}
	array := attributes{"dm/uuid": "LVM-1", "slaves/sda/device/wwid": "t10.ATA 1", "slaves/sdb/device/wwid": "t10.ATA 2"}
	for name, test := range map[string]struct {
		before, after attributes
		expected      bool
	}{
		"same disk":        {attributes{"wwid": "eui.1"}, attributes{"wwid": "eui.1"}, false},
		"new cloud volume": {attributes{"device/serial": "vol1"}, attributes{"device/serial": "vol2"}, true},
		"partition of a new disk": {
			attributes{"partition": "1", "../serial": "a"}, attributes{"partition": "1", "../serial": "b"}, true,
		},
		"snapshot of a logical volume": {array, attributes{"dm/uuid": "LVM-2", "slaves/sda/device/wwid": "t10.ATA 1"}, true},
		"logical volume on a new disk": {array, attributes{"dm/uuid": "LVM-1", "slaves/sda/device/wwid": "t10.ATA 3"}, true},
		"degraded and renamed array":   {array, attributes{"dm/uuid": "LVM-1", "slaves/sda/device/wwid": "t10.ATA 2"}, false},
		"same image":                   {image, image, false},
		"another image":                {image, attributes{"loop/backing_file": t.TempDir()}, true},
		"sysfs is hidden now":          {array, nil, false},
		"sysfs was hidden":             {nil, array, false},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isSealed := range []bool{false, true} {
				directory := Directory{FS: newDeviceFS(t, test.before), Path: t.TempDir()}
				require.NoError(t, directory.writeMarker(isSealed))
				directory.FS = newDeviceFS(t, test.after)
				isCopy, err := directory.IsCopy()
				require.NoError(t, err)
				require.Equal(t, test.expected, isCopy)
			}
		})
	}
}
