package builder

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

// DiscardCheckpointIfDiverged must precede the removal or replacement of the replica's records. A snapshot brings
// the changes after the checkpoint's watermark, so a restart would otherwise replay them onto the diverged rows.
// Later checkpoints have no watermark for the feed until Reset.
func (f *Feed) DiscardCheckpointIfDiverged() error {
	b, config := f.builder, &f.builder.config
	if _, digest := config.Store.GetDigest(f.getPosition().state.ID); !digest.IsDiverged {
		return nil
	}
	b.manifestMutex.Lock()
	defer b.manifestMutex.Unlock()
	b.mutex.Lock()
	f.isDiverged, b.isCheckpointDiscarded = true, true
	b.resetCount++
	b.mutex.Unlock()
	if err := config.FS.Remove(config.CheckpointPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("discard the index checkpoint: %w", err)
	}
	failpoint.Reach("checkpoint/after-discard")
	return safefile.SyncDirectory(config.FS, config.FS.PathDir(config.CheckpointPath))
}

func (f *Feed) hasDiverged() bool {
	f.builder.mutex.Lock()
	defer f.builder.mutex.Unlock()
	return f.isDiverged
}
