package copycheck

import (
	"errors"
	"slices"
	"strings"
	"syscall"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

// volumeFS is implemented by a file system that is not the operating system's, and has volume IDs.
type volumeFS interface{ listVolumeIDs() []string }

// listVolumeIDs returns the values that identify the directory's volume and are stored outside it,
// so that a volume which is created from a snapshot has others. None contains white space.
func (d Directory) listVolumeIDs() ([]string, error) {
	if source, ok := d.FS.(volumeFS); ok {
		return source.listVolumeIDs(), nil
	}
	info, err := d.FS.Stat(d.Path)
	if err != nil {
		return nil, err
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return listSystemVolumeIDs(d.Path, stat), nil
	}
	return nil, nil
}

func (d Directory) writeAnchor(name string) error {
	ids, err := d.listVolumeIDs()
	if err != nil {
		return err
	}
	return safefile.WriteBytes(d.FS, d.getPath(name), anchorFormat, []byte(strings.Join(ids, "\n")))
}

// isOnAnotherVolume reports whether one of the volume IDs in the anchor has been replaced. IDs that
// only appear or only vanish prove nothing: an array may be degraded, or a container may hide them.
func (d Directory) isOnAnotherVolume(anchorName string) (bool, error) {
	content, err := safefile.ReadBytes(d.FS, d.getPath(anchorName), anchorFormat)
	if errors.Is(err, safefile.ErrCorrupt) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	stored := strings.Fields(string(content))
	actual, err := d.listVolumeIDs()
	return !isSubset(stored, actual) && !isSubset(actual, stored), err
}

func isSubset(subset, superset []string) bool {
	return !slices.ContainsFunc(subset, func(id string) bool { return !slices.Contains(superset, id) })
}
