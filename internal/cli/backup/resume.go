package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

const checkpointName = "checkpoint.json"

// checkpoint is the state of an unfinished backup.
type checkpoint struct {
	ClusterID string `json:"cluster_id"`
	// SettingsSHA256 is the digest of the schema and settings with which the backup began.
	SettingsSHA256 string `json:"settings_sha256"`
	// CopiedRanges are the key ranges whose parts Manifest lists.
	CopiedRanges []record.Range `json:"copied_ranges"`
	Manifest     *Manifest      `json:"manifest"`
	// SHA256 is the digest of the compact encoding with an empty SHA256.
	SHA256 string `json:"sha256"`
}

// newCheckpoint returns the state of a backup that has copied nothing.
func newCheckpoint(clusterID string, manifest *Manifest) (*checkpoint, error) {
	settings := *manifest
	settings.BackupID, settings.StartedAt = "", time.Time{}
	digest, err := settings.computeDigest()
	return &checkpoint{ClusterID: clusterID, SettingsSHA256: digest, Manifest: manifest}, err
}

func (c checkpoint) computeDigest() (string, error) {
	c.SHA256 = ""
	data, err := json.Marshal(c)
	return computeDigest(data), err
}

func (c checkpoint) write(ctx context.Context, storage Storage) (err error) {
	if c.SHA256, err = c.computeDigest(); err != nil {
		return err
	}
	data, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return storage.WriteObject(ctx, checkpointName, data)
}

// resumeCheckpoint returns the checkpoint in storage, or initial if there is none.
// It refuses one whose records may not belong in a backup that begins as initial.
func resumeCheckpoint(ctx context.Context, storage Storage, initial *checkpoint) (*checkpoint, error) {
	data, err := storage.ReadObject(ctx, checkpointName)
	if errors.Is(err, fs.ErrNotExist) {
		return initial, nil
	}
	if err != nil {
		return nil, err
	}
	stored, digest := &checkpoint{}, ""
	if err = json.Unmarshal(data, stored); err == nil {
		digest, err = stored.computeDigest()
	}
	switch {
	case err != nil || digest != stored.SHA256:
		err = fmt.Errorf("%w: %s does not match its digest", safefile.ErrCorrupt, checkpointName)
	case len(stored.CopiedRanges) == 0:
		return initial, nil
	case stored.ClusterID != initial.ClusterID:
		err = fmt.Errorf("it is of cluster %s, expected %s", stored.ClusterID, initial.ClusterID)
	case stored.SettingsSHA256 != initial.SettingsSHA256:
		err = errors.New("the cluster's schema, indexes or expiry schedule have changed since it began")
	default:
		// Two runs that resume one checkpoint write different backups.
		stored.Manifest.BackupID = initial.Manifest.BackupID
		return stored, nil
	}
	return nil, fmt.Errorf("the backup in %s cannot be resumed: %w; omit --resume to start again", storage, err)
}

// discardUnreadableRanges reads every listed part, and forgets each range of which one is missing or damaged.
func (c *checkpoint) discardUnreadableRanges(ctx context.Context, config Config) error {
	parts, isLost := c.Manifest.Parts, make([]bool, len(c.CopiedRanges))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(config.Concurrency)
	for i, keyRange := range c.CopiedRanges {
		group.Go(func() error {
			for _, part := range parts {
				if !part.isOfRange(keyRange) {
					continue
				}
				_, err := readPart(ctx, config.Storage, part)
				if isLost[i] = errors.Is(err, fs.ErrNotExist) || errors.Is(err, safefile.ErrCorrupt); isLost[i] {
					return nil
				}
				if err = cmp.Or(err, ctx.Err()); err != nil {
					return fmt.Errorf("verify the copied part %s: %w; omit --resume to start again", part.Name, err)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	listedRanges := c.CopiedRanges
	c.CopiedRanges, c.Manifest.Parts, c.Manifest.RecordCount = nil, nil, 0
	for i, keyRange := range listedRanges {
		if isLost[i] {
			continue
		}
		c.CopiedRanges = append(c.CopiedRanges, keyRange)
		for _, part := range parts {
			if part.isOfRange(keyRange) {
				c.Manifest.Parts, c.Manifest.RecordCount = append(c.Manifest.Parts, part), c.Manifest.RecordCount+part.RecordCount
			}
		}
	}
	return nil
}

// discardCheckpoint leaves nothing to resume if storage allows either a write or a delete. It reports a failed write.
func discardCheckpoint(ctx context.Context, storage Storage) error {
	defer storage.DiscardObject(ctx, checkpointName)
	return checkpoint{}.write(ctx, storage)
}

// listRemainingRanges returns the parts of shardRange that have not been copied.
func (c *checkpoint) listRemainingRanges(shardRange record.Range) (remaining []record.Range) {
	for _, gap := range record.Complement(c.CopiedRanges) {
		if gap.Overlaps(shardRange) {
			remaining = append(remaining,
				record.Range{First: max(gap.First, shardRange.First), Last: min(gap.Last, shardRange.Last)})
		}
	}
	return remaining
}
