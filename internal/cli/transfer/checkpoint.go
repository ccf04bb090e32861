package transfer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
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
