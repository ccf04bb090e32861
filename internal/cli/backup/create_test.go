package backup

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

// snapshotService has one shard of two pages. A record's version is its snapshot's number.
type snapshotService struct {
	lagboundv1.UnimplementedLagboundServer
	snapshotCount atomic.Uint64
	onPage        func(cursor string) error
	fields        client.Fields
}

func (*snapshotService) Status(_ context.Context, request *lagboundv1.StatusRequest) (*lagboundv1.StatusResponse, error) {
	return &lagboundv1.StatusResponse{Linearizable: request.Linearizable}, nil
}

func (*snapshotService) GetRoutes(context.Context, *lagboundv1.GetRoutesRequest) (*lagboundv1.GetRoutesResponse, error) {
	return &lagboundv1.GetRoutesResponse{Routes: []*lagboundv1.Route{{}}}, nil
}

func (s *snapshotService) ReadBackup(
	_ context.Context, request *lagboundv1.ReadBackupRequest,
) (*lagboundv1.ReadBackupResponse, error) {
	page := &lagboundv1.ReadBackupResponse{
		LastHash: 1<<64 - 1, NextCursor: map[string]string{"": "first", "first": "last"}[request.Cursor],
	}
	if request.Cursor == "" {
		s.snapshotCount.Add(1)
		return page, nil
	}
	page.Records = []*lagboundv1.Record{{Id: request.Cursor, Version: s.snapshotCount.Load(), Fields: s.fields}}
	return page, s.onPage(request.Cursor)
}

// observedStorage calls onPart for each part that is written.
type observedStorage struct {
	Storage
	onPart func(name string, data []byte) error
}

func (s observedStorage) WriteObject(ctx context.Context, name string, data []byte) (err error) {
	if strings.HasSuffix(name, ".part") {
		err = s.onPart(name, data)
	}
	return errors.Join(err, s.Storage.WriteObject(ctx, name, data))
}

func connectToService(t *testing.T, service lagboundv1.LagboundServer, config client.Config) *client.Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	lagboundv1.RegisterLagboundServer(server, service)
	go server.Serve(listener) //nolint:errcheck // A failure fails the client's calls.
	t.Cleanup(server.Stop)
	config.Endpoints = []string{listener.Addr().String()}
	connection, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return connection
}

func newTestConfig(t *testing.T, service lagboundv1.LagboundServer, onPart func(name string, data []byte) error) Config {
	return Config{
		Storage: observedStorage{directoryStorage{vfs.NewMem(), "/backup"}, onPart},
		Client:  connectToService(t, service, client.Config{}), Concurrency: 1, PartBytes: 1,
	}
}

// S3 may complete a request that has timed out after any later one.
func TestDelayedWriteOfALostSnapshotReplacesNoPart(t *testing.T) {
	service := &snapshotService{}
	service.onPage = func(cursor string) error {
		if cursor == "last" && service.snapshotCount.Load() == 1 {
			return apierror.New(apierror.NotFound, "the snapshot is closed")
		}
		return nil
	}
	var delayedName string
	var delayedData []byte
	config := newTestConfig(t, service, func(name string, data []byte) error {
		if delayedName == "" {
			delayedName, delayedData = name, data
		}
		return nil
	})
	manifest, err := Create(t.Context(), config)
	require.NoError(t, err)
	require.EqualValues(t, 2, manifest.RecordCount)
	require.NoError(t, config.Storage.WriteObject(t.Context(), delayedName, delayedData))
	require.NoError(t, Verify(t.Context(), config, manifest))
}

func TestSnapshotIsRenewedDuringASlowWrite(t *testing.T) {
	var firstPageCount atomic.Int32
	renewed := make(chan struct{})
	service := &snapshotService{onPage: func(cursor string) error {
		if cursor == "first" && firstPageCount.Add(1) == 3 {
			close(renewed)
		}
		return nil
	}}
	config := newTestConfig(t, service, func(string, []byte) error {
		select {
		case <-renewed:
			return nil
		case <-time.After(10 * time.Second):
			return errors.New("the snapshot was not read during the write")
		}
	})
	config.RenewalInterval = time.Millisecond
	manifest, err := Create(t.Context(), config)
	require.NoError(t, err)
	require.EqualValues(t, 2, manifest.RecordCount)
}

func TestFirstFieldMayBeAddedDuringABackup(t *testing.T) {
	service := &snapshotService{onPage: func(string) error { return nil }, fields: client.Fields{"tag": client.Keyword("a")}}
	manifest, err := Create(t.Context(), newTestConfig(t, service, func(string, []byte) error { return nil }))
	require.NoError(t, err)
	require.Equal(t, map[string]string{"tag": "keyword"}, manifest.Fields)
}

func TestTextIndexThatAnswersDuringARebuildIsBackedUpAsReady(t *testing.T) {
	const building = lagboundv1.IndexState_INDEX_STATE_BUILDING
	manifest := newManifest(&lagboundv1.StatusResponse{Indexes: []*lagboundv1.IndexStatus{
		{Field: "title", State: building, Rebuilding: true}, {Field: "body", State: building},
	}})
	require.Equal(t, []string{"body"}, manifest.BuildingFields)
}

func TestFieldThatIsAddedDuringABackupKeepsItsOptions(t *testing.T) {
	service := &growingService{}
	service.onPage, service.fields = func(string) error { return nil }, client.Fields{"title": client.Text("a")}
	manifest, err := Create(t.Context(), newTestConfig(t, service, func(string, []byte) error { return nil }))
	require.NoError(t, err)
	require.EqualValues(t, 3, manifest.GetSchema().GetFieldOptions()["title"].GetWeight())
	require.Equal(t, 4, manifest.FormatVersion, "release 0.5.0 would call the values of this type corrupt")
}

// growingService declares a text field once a snapshot is open.
type growingService struct{ snapshotService }

func (s *growingService) Status(context.Context, *lagboundv1.StatusRequest) (*lagboundv1.StatusResponse, error) {
	status := &lagboundv1.StatusResponse{Linearizable: true}
	if s.snapshotCount.Load() > 0 {
		status.Indexes = []*lagboundv1.IndexStatus{{Field: "title", Weight: new(3.0)}}
	}
	return status, nil
}
