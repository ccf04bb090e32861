package transfer

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

var exportCheckpointFormat = safefile.Format{Name: "export-checkpoint", Version: 1}

// exportState is the content of a checkpoint.
type exportState struct {
	// Fingerprint covers the filter, format, cluster and schema.
	Fingerprint string `json:"fingerprint"`
	Cursor      string `json:"cursor"`
	HasLastPage bool   `json:"has_last_page"`
	RecordCount int64  `json:"record_count"`
	// Written describes the prefix of the partial file that holds those records.
	Written checksumWriter `json:"written"`
}

type checksumWriter struct {
	ByteCount int64  `json:"byte_count"`
	CRC       uint32 `json:"crc"`
}

func (w *checksumWriter) Write(data []byte) (int, error) {
	w.ByteCount, w.CRC = w.ByteCount+int64(len(data)), crc32.Update(w.CRC, crc32.IEEETable, data)
	return len(data), nil
}

type fileExporter struct {
	ExportConfig
	checkpoint checkpointFile
	state      exportState
	partial    *os.File
	// syncPartial syncs partial, and never succeeds after a failure.
	syncPartial func() error
}

// ExportFile is ExportStream to a file that appears at path only when it is complete.
// Until then, PATH.partial holds the records and PATH.checkpoint the progress, from
// which resume continues if it exists.
func ExportFile(ctx context.Context, config ExportConfig, path string, resume bool) (recordCount int64, err error) {
	e := &fileExporter{
		ExportConfig: config, checkpoint: checkpointFile{path: path + ".checkpoint", format: exportCheckpointFormat},
	}
	// The partial file's lock also guards the checkpoint.
	if e.partial, err = openOutputFile(path+".partial", path); err != nil {
		return 0, err
	}
	defer e.partial.Close() // Everything that matters is synced.
	e.syncPartial = safefile.LatchSyncError(e.partial.Sync)
	if err := e.rewindPartial(resume); err != nil {
		return 0, err
	}
	if !e.state.HasLastPage {
		if err := e.appendPages(ctx); err != nil {
			return e.state.RecordCount, err
		}
	}
	failpoint.Reach("export/before-publish")
	return e.state.RecordCount, e.publishFile(ctx, path)
}

func (c *ExportConfig) computeFingerprint() (string, error) {
	filter, err := proto.MarshalOptions{Deterministic: true}.Marshal(&lagboundv1.QueryRequest{Filter: c.Filter})
	if err != nil {
		return "", err
	}
	description, err := json.Marshal([]any{
		filter, c.Format, c.Delimiter, c.Schema,
		c.Identity.ClusterID, c.Identity.Embeddings.GetSerials(), c.Identity.Embeddings.GetLastSerial(),
	})
	return fmt.Sprintf("%x", sha256.Sum256(description)), err
}

// rewindPartial leaves the partial file positioned and truncated at the checkpoint.
func (e *fileExporter) rewindPartial(resume bool) error {
	path := e.partial.Name()
	info, err := e.partial.Stat()
	if err != nil {
		return err
	}
	fingerprint, err := e.computeFingerprint()
	if err != nil {
		return err
	}
	found, err := e.checkpoint.loadState(&e.state)
	switch {
	case err != nil:
		return err
	case !found && info.Size() > 0:
		return fmt.Errorf("%s exists but has no checkpoint, so move or delete it", path)
	// publishFile renames or empties the partial file before it deletes the checkpoint.
	case !found || !resume || e.state.HasLastPage && info.Size() == 0:
		e.state = exportState{Fingerprint: fingerprint}
		if err := e.checkpoint.saveState(e.state); err != nil {
			return err
		}
	case e.state.Fingerprint != fingerprint:
		return fmt.Errorf("%w: the cluster, filter, format or schema differs from that of the interrupted export",
			ErrNotResumable)
	}
	var actual checksumWriter
	if _, err = io.Copy(&actual, io.LimitReader(e.partial, e.state.Written.ByteCount)); err == nil && actual != e.state.Written {
		err = fmt.Errorf("%w: the first %d bytes of %s have changed", ErrNotResumable, e.state.Written.ByteCount, path)
	}
	if err != nil {
		return err
	}
	return e.partial.Truncate(actual.ByteCount)
}

func (e *fileExporter) appendPages(ctx context.Context) (err error) {
	// e.state takes this value only at the end of a page.
	written := e.state.Written
	output := io.MultiWriter(e.partial, &written)
	var writer rowformat.Writer = spoolWriter{output}
	if e.Format != rowformat.Parquet {
		if writer, err = e.newWriter(output, written.ByteCount == 0); err != nil {
			return err
		}
	}
	err = e.readPages(ctx, e.state.Cursor, func(page *lagboundv1.QueryResponse) error {
		if err := writer.WriteRecords(page.GetRecords()); err != nil {
			return err
		}
		failpoint.Reach("export/after-page")
		e.state.Cursor, e.state.HasLastPage, e.state.Written = page.GetNextCursor(), page.GetNextCursor() == "", written
		e.state.RecordCount += int64(len(page.GetRecords()))
		if e.OnProgress(e.state.RecordCount); e.checkpoint.isDue() {
			return e.saveState()
		}
		return nil
	})
	return errors.Join(err, e.saveState())
}

func (e *fileExporter) saveState() error {
	if err := e.syncPartial(); err != nil {
		return err
	}
	return e.checkpoint.saveState(e.state)
}

func (e *fileExporter) publishFile(ctx context.Context, path string) error {
	completePath := e.partial.Name()
	if e.Format == rowformat.Parquet {
		completePath += ".parquet"
		if err := e.convertSpool(ctx, completePath, path); err != nil {
			return errors.Join(err, os.Remove(completePath))
		}
	}
	renameFile := renameIfAbsent
	if e.Overwrite {
		renameFile = os.Rename
	}
	if err := renameFile(completePath, path); errors.Is(err, fs.ErrExist) && !e.Overwrite {
		return fmt.Errorf("%s was created during the export, and only --overwrite replaces it", path)
	} else if err != nil {
		return err
	}
	if err := safefile.SyncDirectory(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	if e.Format != rowformat.Parquet {
		return e.checkpoint.removeState()
	}
	// Without its checkpoint, only an empty partial file lets the next export start.
	if err := e.partial.Truncate(0); err != nil {
		return err
	}
	if err := e.checkpoint.removeState(); err != nil {
		return err
	}
	return os.Remove(e.partial.Name())
}
