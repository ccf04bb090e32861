package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/snapshot"
)

const (
	fakeRecordCapacity = 1000
	fakeRecordCount    = 600
)

var fakeShardFormat = safefile.Format{Name: "fake-shard", Version: 1}

// fakeData is a data service whose shards replicate only their range.
type fakeData struct {
	peerpb.UnimplementedDataServer
	fs     vfs.FS
	host   *host.Host
	mutex  sync.Mutex
	shards map[uint64]*fakeShard
	// frozenReport, if set, is the result of GetReport.
	frozenReport atomic.Pointer[peerpb.NodeReport]

	buildVersion uint32
	// isSlow delays each report by more than pollTimeout.
	isSlow atomic.Bool
}

// fakeContent is a shard's durable state, and its snapshot.
type fakeContent struct {
	ID      uint64
	Range   record.Range
	Applied membership.AppliedState
}

func (c fakeContent) GetState() membership.AppliedState { return c.Applied }
func (c fakeContent) Close() error                      { return nil }

func (c fakeContent) WriteTo(writer io.Writer) (int64, error) {
	return 0, json.NewEncoder(writer).Encode(c)
}

// fakeShard is a state machine, and before Install a staged snapshot.
type fakeShard struct {
	data *fakeData
	// content is guarded by data.mutex.
	content fakeContent
}

type fakeSplit struct {
	Range record.Range
	NewID uint64
}

func getFakeShardPath(id uint64) string { return fmt.Sprintf("/%d.shard", id) }

func (s *fakeShard) getContent() fakeContent {
	s.data.mutex.Lock()
	defer s.data.mutex.Unlock()
	return s.content
}

func (s *fakeShard) storeContent(content fakeContent) error {
	s.data.mutex.Lock()
	defer s.data.mutex.Unlock()
	s.content, s.data.shards[content.ID] = content, s
	return safefile.Write(s.data.fs, getFakeShardPath(content.ID), fakeShardFormat, func(writer io.Writer) error {
		return json.NewEncoder(writer).Encode(content)
	})
}

func (s *fakeShard) Apply(commands []host.Entry, applied membership.AppliedState) ([]any, error) {
	content := s.getContent()
	content.Applied = applied
	for _, command := range commands {
		if command.Data[0] != '{' {
			continue // The entry of a recovery.
		}
		var split fakeSplit
		if err := json.Unmarshal(command.Data, &split); err != nil {
			return nil, err
		}
		if split.Range == content.Range {
			halves := content.Range.Divide(2)
			content.Range = halves[0]
			if err := s.data.createShard(split.NewID, halves[1], applied.NewSplitState()); err != nil {
				return nil, err
			}
		}
	}
	return make([]any, len(commands)), s.storeContent(content)
}

func (s *fakeShard) GetDurableIndex() uint64                { return s.getContent().Applied.Index }
func (s *fakeShard) RequestFlush()                          {}
func (s *fakeShard) OpenSnapshot() (snapshot.Source, error) { return s.getContent(), nil }
func (s *fakeShard) Discard()                               {}

func (s *fakeShard) Install() (host.StateMachine, error) {
	return s, s.storeContent(s.getContent())
}

func (s *fakeShard) Destroy() error {
	s.data.mutex.Lock()
	defer s.data.mutex.Unlock()
	delete(s.data.shards, s.content.ID)
	return errors.Join(s.data.fs.Remove(getFakeShardPath(s.content.ID)), safefile.SyncDirectory(s.data.fs, "/"))
}

func (d *fakeData) listContents() (contents []fakeContent) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, shard := range d.shards {
		contents = append(contents, shard.content)
	}
	return contents
}

func (d *fakeData) createShard(id uint64, keyRange record.Range, initial membership.AppliedState) error {
	for _, content := range d.listContents() {
		if content.ID == id {
			return nil
		}
	}
	return d.startShard(fakeContent{ID: id, Range: keyRange, Applied: initial})
}

func (d *fakeData) startShard(content fakeContent) error {
	shard := &fakeShard{data: d}
	if err := shard.storeContent(content); err != nil {
		return err
	}
	_, err := d.host.StartGroup(membership.GroupID(content.ID), shard, content.Applied)
	return err
}

func (d *fakeData) startStoredShards() error {
	names, err := d.fs.List("/")
	for _, name := range names {
		if strings.HasSuffix(name, ".shard") {
			var content fakeContent
			data, readErr := safefile.ReadBytes(d.fs, "/"+name, fakeShardFormat)
			err = errors.Join(err, readErr, json.Unmarshal(data, &content), d.startShard(content))
		}
	}
	return err
}

func (d *fakeData) stageSnapshot(id uint64, applied membership.AppliedState, stream io.Reader) (host.StagedSnapshot, error) {
	data, err := io.ReadAll(stream)
	staged := &fakeShard{data: d}
	if err = errors.Join(err, json.Unmarshal(data, &staged.content)); err != nil {
		return nil, err
	}
	staged.content.Applied = applied
	for _, content := range d.listContents() {
		if content.ID != id && content.Range.Overlaps(staged.content.Range) {
			return nil, fmt.Errorf("shard %d overlaps shard %d", id, content.ID)
		}
	}
	return staged, nil
}

func (d *fakeData) GetReport(context.Context, *peerpb.GetReportRequest) (*peerpb.NodeReport, error) {
	if d.isSlow.Load() {
		time.Sleep(2 * pollTimeout)
	}
	if report := d.frozenReport.Load(); report != nil {
		return proto.CloneOf(report), nil // The caller owns the report.
	}
	report := &peerpb.NodeReport{
		BuildVersion: d.buildVersion, RecordCapacity: fakeRecordCapacity,
	}
	for _, content := range d.listContents() {
		if group := d.host.GetGroup(membership.GroupID(content.ID)); group != nil {
			report.Replicas = append(report.Replicas, &peerpb.ReplicaReport{
				Shard:   group.GetStatus().ToShardInfo(content.ID, peerpb.NewRange(content.Range)),
				Serving: true, RecordCount: uint64(fakeRecordCount * content.Range.Fraction()),
			})
		}
	}
	return report, nil
}

func (d *fakeData) Split(_ context.Context, request *peerpb.SplitRequest) (*peerpb.SplitResponse, error) {
	for _, content := range d.listContents() {
		if group := d.host.GetGroup(membership.GroupID(content.ID)); group != nil && content.Range == request.Range.ToRange() {
			command, err := json.Marshal(fakeSplit{Range: content.Range, NewID: request.NewShardId})
			if err != nil {
				return nil, err
			}
			done := make(chan error, 1)
			group.Propose(command, func(_ any, err error) { done <- err })
			return &peerpb.SplitResponse{}, <-done
		}
	}
	return &peerpb.SplitResponse{
		Refusal: &peerpb.Refusal{Error: apierror.New(apierror.Unavailable, "no shard has the range").ToProto()},
	}, nil
}

// fakeBackfill is the service of a node without records.
type fakeBackfill struct {
	peerpb.UnimplementedBackfillServer
}

func (fakeBackfill) ListStoredFields(
	context.Context, *peerpb.ListStoredFieldsRequest,
) (*peerpb.ListStoredFieldsResponse, error) {
	return &peerpb.ListStoredFieldsResponse{}, nil
}
