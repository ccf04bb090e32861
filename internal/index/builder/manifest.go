package builder

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/itemlog"
)

const maxWatermarkCount = 1 << 16

// The file at Config.CheckpointPath is the manifest of the index's logs. It holds a uint32 count of
// watermarks, the watermarks, a backfillPosition, the cursor of each watermark, a lineage.Stamp of the store, and the
// index's manifest. The index is copied while it changes, and replaying from the watermarks makes it exact.
//
// In versions 1 and 2 the whole index follows the backfillPosition, and in version 2 then the stamp.
var checkpointFormat = safefile.Format{Name: "checkpoint", Version: 3, OldestVersion: 1}

// legacySuffixes end the names of the large files that releases up to 0.3.0 kept beside the checkpoint.
var legacySuffixes = []string{".spare", ".previous"}

// SegmentsSuffix follows Config.CheckpointPath to name the directory of the checkpoint's logs.
const SegmentsSuffix = "-segments"

// watermark says that the index holds every change in Range up to Sequence.
type watermark struct {
	Range    record.Range
	Sequence uint64
	// Cursor, unless it is zero, limits that to the keys up to it, which a reconciliation has passed.
	Cursor record.Key
}

func (c *Config) getSegmentDirectory() itemlog.Directory {
	return itemlog.Directory{FS: c.FS, Path: c.CheckpointPath + SegmentsSuffix}
}

// loadCheckpoint returns a panic as an error.
func loadCheckpoint(config Config) (loaded loadedCheckpoint, err error) {
	start := time.Now()
	err = concurrent.CatchPanic(func() error {
		return safefile.Read(config.FS, config.CheckpointPath, checkpointFormat, func(reader io.Reader) error {
			return loaded.read(config, reader)
		})
	})
	if err == nil {
		err = loaded.index.SetWorkerCount(config.Index.Workers)
	}
	if err != nil {
		if loaded.index != nil {
			loaded.index.Close()
		}
		return loadedCheckpoint{}, err
	}
	if err := loaded.index.GetSectionError(); err != nil {
		config.Logger.Warn("parts of the index checkpoint are unusable, and are filled from the base store", "error", err)
	}
	config.Logger.Info("loaded the index checkpoint",
		"row_count", loaded.index.GetStats().RowCount, "duration", time.Since(start))
	return loaded, nil
}

func (c *loadedCheckpoint) read(config Config, reader io.Reader) error {
	if err := c.readHeader(reader); err != nil {
		return err
	}
	config.Index.Workers = config.getCatchUpWorkerCount()
	if safefile.GetVersion(reader) < 3 {
		return c.readLegacyIndex(config, reader)
	}
	manifest, err := c.readRemainder(reader)
	if err == nil {
		c.index, err = index.Load(config.Index, config.getSegmentDirectory(), manifest)
	}
	return err
}

// readRemainder reads what follows the header in version 3.
func (c *loadedCheckpoint) readRemainder(reader io.Reader) (indexManifest []byte, err error) {
	for i := range c.watermarks {
		if err := readValues(reader, &c.watermarks[i].Cursor); err != nil {
			return nil, err
		}
	}
	if err := readValues(reader, &c.storeStamp); err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

func (c *loadedCheckpoint) readLegacyIndex(config Config, reader io.Reader) error {
	err := safefile.ReadPrefix(config.FS, config.CheckpointPath, checkpointFormat, func(rowReader io.Reader) error {
		err := c.readHeader(rowReader)
		if err == nil {
			c.index, err = index.LoadLegacy(config.Index, reader, rowReader)
		}
		return err
	})
	if err != nil || safefile.GetVersion(reader) == 1 {
		return err
	}
	return readValues(reader, &c.storeStamp)
}

func (c *loadedCheckpoint) readHeader(reader io.Reader) error {
	var count uint32
	if err := readValues(reader, &count); err != nil {
		return err
	}
	if count > maxWatermarkCount {
		return fmt.Errorf("%w: the watermark count %d exceeds %d", safefile.ErrCorrupt, count, maxWatermarkCount)
	}
	c.watermarks = make([]watermark, count)
	for i := range c.watermarks {
		if err := readValues(reader, &c.watermarks[i].Range, &c.watermarks[i].Sequence); err != nil {
			return err
		}
	}
	return readValues(reader, &c.position)
}

func readValues(reader io.Reader, targets ...any) error {
	for _, target := range targets {
		if err := binary.Read(reader, binary.LittleEndian, target); err != nil {
			return err
		}
	}
	return nil
}

func (c *loadedCheckpoint) write(writer io.Writer, indexManifest []byte) (err error) {
	values := []any{uint32(len(c.watermarks))}
	for _, saved := range c.watermarks {
		values = append(values, saved.Range, saved.Sequence)
	}
	values = append(values, c.position)
	for _, saved := range c.watermarks {
		values = append(values, saved.Cursor)
	}
	for _, value := range append(values, c.storeStamp, indexManifest) {
		err = cmp.Or(err, binary.Write(writer, binary.LittleEndian, value))
	}
	return err
}
