package transfer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

// checkpointInterval bounds the work that a resumed run repeats.
const checkpointInterval = time.Second

// ErrNotResumable marks a checkpoint that does not match the input, output or cluster.
var ErrNotResumable = errors.New("cannot resume")

// checkpointFile stores one JSON value. With an empty path it stores nothing.
type checkpointFile struct {
	path     string
	format   safefile.Format
	lastSave time.Time
}

// acquireLock keeps other processes from using the checkpoint until unlock is called or this process ends.
func (f *checkpointFile) acquireLock() (unlock func(), err error) {
	if f.path == "" {
		return func() {}, nil
	}
	file, err := os.OpenFile(f.path+".lock", os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock the checkpoint: %w", err)
	}
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	// The previous owner may have removed the file since it was opened.
	opened, _ := file.Stat()
	if current, _ := os.Stat(file.Name()); errors.Is(err, syscall.EWOULDBLOCK) || !os.SameFile(opened, current) {
		err = errors.New("another import is using it; give each its own --checkpoint")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock the checkpoint %s: %w", f.path, err), file.Close())
	}
	// A lock file that stays does no harm.
	return func() { _, _ = os.Remove(file.Name()), file.Close() }, nil
}

func (f *checkpointFile) isDue() bool { return time.Since(f.lastSave) >= checkpointInterval }

func (f *checkpointFile) saveState(state any) error {
	if f.lastSave = time.Now(); f.path == "" {
		return nil
	}
	content, err := json.Marshal(state)
	if err == nil {
		err = safefile.WriteBytes(vfs.Default, f.path, f.format, content)
	}
	if err != nil {
		return fmt.Errorf("save the checkpoint: %w", err)
	}
	return nil
}

// loadState reports whether there is a checkpoint. It fails on any other file, which saveState would replace.
func (f *checkpointFile) loadState(state any) (bool, error) {
	if f.path == "" {
		return false, nil
	}
	content, err := safefile.ReadBytes(vfs.Default, f.path, f.format)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("%s is not a valid checkpoint, so move or delete it: %w", f.path, err)
	}
	return true, json.Unmarshal(content, state)
}

func (f *checkpointFile) removeState() error {
	if f.path == "" {
		return nil
	}
	return os.Remove(f.path)
}
