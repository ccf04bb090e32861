package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// staleCluster has an old copy of the state until a Refresh succeeds.
type staleCluster struct {
	Cluster
	local         atomic.Pointer[metadata.State]
	isPartitioned bool
}

func (c *staleCluster) GetState() *metadata.State { return c.local.Load() }

func (c *staleCluster) Refresh(ctx context.Context) (*metadata.State, error) {
	if c.isPartitioned {
		<-ctx.Done()
		return nil, errors.New("no metadata leader")
	}
	c.local.Store(c.Cluster.GetState())
	return c.local.Load(), nil
}

func TestStaleSchemaNeverDropsOrMisreportsAField(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		oldState := f.cluster.GetState()
		_, err := f.cluster.Update(t.Context(), func(state *metadata.State) error {
			state.Schema.Version++
			return state.Schema.AddField("size", "int64")
		})
		require.NoError(t, err)
		put := &lagboundv1.PutRequest{Id: "a", Fields: map[string]*lagboundv1.Value{"size": newInt64(42)}}
		_, err = f.Put(t.Context(), put)
		require.NoError(t, err)

		stale := &staleCluster{Cluster: f.cluster}
		service := Service{New(Config{
			Cluster: stale, Transport: f.transports[2], LocalData: &fakeServer{data: f.data, node: 2}, Budget: f.budget,
			Logger: slog.New(slog.DiscardHandler),
		})}
		defer service.Close()
		for name, call := range map[string]func() error{
			"get": func() error {
				found, err := service.Get(t.Context(), &lagboundv1.GetRequest{Id: "a"})
				require.True(t, err != nil || found.Record.Fields["size"].GetInt64() == 42)
				return err
			},
			"put": func() error {
				_, err := service.Put(t.Context(), put)
				return err
			},
			"count": func() error {
				_, err := service.Count(t.Context(), &lagboundv1.CountRequest{
					Filter: map[string]*lagboundv1.Condition{"size": {Eq: newInt64(42)}},
				})
				return err
			},
		} {
			stale.local.Store(oldState)
			stale.isPartitioned = true
			requireCode(t, apierror.Unavailable, call())
			stale.isPartitioned = false
			require.NoError(t, call(), name)
		}
	})
}

func TestAnnouncedSchemaMayComeFromAnotherNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.loadListings(1)
		stale := &staleCluster{Cluster: f.cluster, isPartitioned: true}
		stale.local.Store(f.cluster.GetState())
		current, err := f.cluster.Update(t.Context(), func(state *metadata.State) error {
			state.Schema.Version++
			return nil
		})
		require.NoError(t, err)
		f.transports[2].AnnounceSchema(transport.SchemaStamp{Version: current.Schema.Version})
		service := Service{New(Config{
			Cluster: stale, Transport: f.transports[2], LocalData: &fakeServer{data: f.data, node: 2}, Budget: f.budget,
			Logger: slog.New(slog.DiscardHandler),
		})}
		defer service.Close()
		_, err = service.Get(t.Context(), &lagboundv1.GetRequest{Id: "m0"})
		requireCode(t, apierror.Unavailable, err)

		const discoveryDelay = 2 * time.Second // The voters first have to notice the loss of their leader.
		start := time.Now()
		time.AfterFunc(discoveryDelay, func() { stale.local.Store(current) })
		_, err = service.Get(t.Context(), &lagboundv1.GetRequest{Id: "m0"})
		require.NoError(t, err)
		require.Less(t, time.Since(start), discoveryDelay+schemaRefreshTimeout/2)
	})
}
