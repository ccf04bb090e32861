package textstats

import (
	"bytes"
	"context"
	"fmt"

	"google.golang.org/grpc"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// chunkBytes bounds the memory that the producer holds for each node that is copying.
const chunkBytes = 128 << 10

// FetchStatistics implements peerpb.StatisticsServer.
func (m *Manager) FetchStatistics(
	_ context.Context, request *peerpb.FetchStatisticsRequest,
) (*peerpb.FetchStatisticsResponse, error) {
	state, current := updateState(m.state.Load()), m.current.Load()
	if state == updateFailed {
		return nil, apierror.New(apierror.Unavailable, "this node's last update of the term statistics failed")
	}
	// The stored statistics of a restarted node may be older than the caller's.
	if state == updatePending || current == nil {
		return &peerpb.FetchStatisticsResponse{}, nil
	}
	digest, encoding := current.GetDigest(), current.GetEncoding()
	response := &peerpb.FetchStatisticsResponse{Digest: digest[:], TotalBytes: uint32(len(encoding))}
	if !bytes.Equal(request.KnownDigest, digest[:]) {
		remainder := encoding[min(int(request.Offset), len(encoding)):]
		response.Chunk = remainder[:min(chunkBytes, len(remainder))]
	}
	return response, nil
}

// fetchStatistics returns the statistics of node, charged to the budget. They are nil if it has none, has the same as
// this node, or has replaced them during the transfer.
func (m *Manager) fetchStatistics(ctx context.Context, node transport.NodeID) (fetched *termstats.Statistics, _ error) {
	knownDigest := m.GetStatistics().GetDigest()
	first, err := m.fetchChunk(ctx, node, &peerpb.FetchStatisticsRequest{KnownDigest: knownDigest[:]})
	if err != nil || len(first.Chunk) == 0 {
		return nil, err
	}
	if err := m.config.Budget.Reserve(ctx, int64(first.TotalBytes), callTimeout); err != nil {
		return nil, err
	}
	defer func() {
		if fetched == nil {
			m.config.Budget.Release(int64(first.TotalBytes))
		}
	}()
	encoding := append(make([]byte, 0, first.TotalBytes), first.Chunk...)
	for len(encoding) < int(first.TotalBytes) {
		next, err := m.fetchChunk(ctx, node, &peerpb.FetchStatisticsRequest{Offset: uint32(len(encoding))})
		if err != nil || len(next.Chunk) == 0 || !bytes.Equal(next.Digest, first.Digest) {
			return nil, err
		}
		encoding = append(encoding, next.Chunk...)
	}
	return termstats.Decode(encoding[:first.TotalBytes])
}

func (m *Manager) fetchChunk(
	ctx context.Context, node transport.NodeID, request *peerpb.FetchStatisticsRequest,
) (response *peerpb.FetchStatisticsResponse, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	send := func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
		response, err = peerpb.NewStatisticsClient(connection).FetchStatistics(ctx, request)
		return err
	}
	if err := m.config.Router.CallPeerWhileResponsive(ctx, node, maxProbeFailures, send); err != nil {
		return nil, fmt.Errorf("fetch the term statistics of node %d: %w", node, err)
	}
	return response, nil
}
