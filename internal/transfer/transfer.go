// Package transfer imports files into a cluster and exports records to files, in
// bounded memory, with checkpoints from which an interrupted run resumes.
package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/record"
	"github.com/lagbound/lagbound/internal/safefile"
	"github.com/lagbound/lagbound/internal/vector"
)

// checkpointInterval bounds the work that a resumed run repeats.
const checkpointInterval = time.Second

// Cluster is the part of client.Client that transfers use. Its methods retry until a timeout.
type Cluster interface {
	Write(context.Context, *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error)
	Read(context.Context, *lagboundv1.ReadRequest) (*lagboundv1.ReadResponse, error)
	Query(context.Context, *lagboundv1.QueryRequest) (*lagboundv1.QueryResponse, error)
}

// ParseSchema converts the schema in a cluster's status.
func ParseSchema(message *lagboundv1.Schema) (*record.Schema, error) {
	metric, err := vector.ParseMetric(message.GetMetric())
	if err != nil {
		return nil, err
	}
	return record.NewSchema(int(message.GetDimensions()), metric, message.GetFields())
}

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
