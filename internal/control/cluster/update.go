package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	exchangeRetryInterval = 50 * time.Millisecond
	maxConflictBackoff    = 100 * time.Millisecond
	// RefreshTimeout bounds the first Refresh of a request. A node without a path
	// to a leader refuses early, so that the caller has time to try another.
	RefreshTimeout = 3 * time.Second
)

// maxRefreshCount bounds the concurrent exchanges of Refresh, each of which may receive and decode a whole state.
const maxRefreshCount = 16

// Refresh returns a state at least as new as any committed before the call, and
// makes it the local copy. It retries until ctx ends.
func (m *Manager) Refresh(ctx context.Context) (*metadata.State, error) {
	if m.getStateVersion() == 0 {
		return nil, metadata.NewUninitializedError()
	}
	if err := m.CheckAttached(); err != nil {
		return nil, err
	}
	if m.lacksAnnouncedSchema() {
		concurrent.Signal(m.schemaAwaited)
	}
	earlierCount := m.refreshCount.Load()
	select {
	case m.refreshSlots <- struct{}{}:
		defer func() { <-m.refreshSlots }()
	case <-ctx.Done(): // The exchange then fails at once.
	}
	// An exchange that began after this call serves it too, so the queue drains within two round trips.
	if last := m.lastRefresh.Load(); last != nil && last.number > earlierCount {
		return last.state, nil
	}
	number := m.refreshCount.Add(1)
	state, err := m.exchangeWithLeader(ctx, &peerpb.ExchangeRequest{StateVersion: m.getStateVersion()})
	if err == nil {
		m.lastRefresh.Store(&refreshResult{number, state})
	}
	return state, err
}

// refreshResult is that of the exchange with which Manager.refreshCount reached number.
type refreshResult struct {
	number uint64
	state  *metadata.State
}

// Update calls mutate on a deep copy of the newest state and commits the result,
// starting over after a conflict. The mutation takes effect at most once, and
// not at all after an error other than OutcomeUnknown. Errors from mutate are
// returned unchanged. The returned state may include later updates. A new schema
// version, restore state or request ID is on every responsive node when Update returns.
func (m *Manager) Update(ctx context.Context, mutate func(*metadata.State) error) (*metadata.State, error) {
	if err := m.localCopy.getRequestTimes().CheckAttempt(ctx); err != nil {
		return nil, err
	}
	ctx = metadata.DiscardUnorderedHistory(ctx, m.localCopy.requestLearnedAt.Load())
	searchContext, cancel := context.WithTimeout(ctx, RefreshTimeout)
	defer cancel()
	if _, err := m.Refresh(searchContext); err != nil {
		return nil, err
	}
	return m.commitAndPublish(ctx, mutate)
}

func (m *Manager) commitAndPublish(ctx context.Context, mutate func(*metadata.State) error) (*metadata.State, error) {
	result, mustPublish, err := m.commitUpdate(ctx, mutate)
	if mustPublish {
		m.PublishAndWait(ctx, pollTimeout)
	}
	return result, err
}

// commitUpdate is the part of Update that holds updateToken, so it waits only for a majority.
func (m *Manager) commitUpdate(
	ctx context.Context, mutate func(*metadata.State) error,
) (_ *metadata.State, mustPublish bool, _ error) {
	select {
	case m.updateToken <- struct{}{}:
		defer func() { <-m.updateToken }()
	case <-ctx.Done():
		return nil, false, apierror.New(apierror.Unavailable, "timed out behind another update of the cluster metadata")
	}
	for backoff := time.Millisecond; ; backoff = min(2*backoff, maxConflictBackoff) {
		base, err := m.Refresh(ctx)
		if err != nil {
			return nil, false, err
		}
		next := base.Clone()
		if err := next.MutateOnce(ctx, mutate); err != nil {
			return nil, false, err
		}
		if reflect.DeepEqual(base, next) {
			return base, false, nil
		}
		if result, isApplied, err := m.swapState(ctx, base, next); isApplied || err != nil {
			hasRequest := !slices.Equal(next.RequestIDs, base.RequestIDs)
			mustPublish = hasRequest || next.Schema.Version != base.Schema.Version || next.Restore != base.Restore
			return result, isApplied && mustPublish, err
		}
		concurrent.WaitForEvent(ctx, nil, rand.N(backoff))
	}
}

// swapState replaces base with next if base is still the newest state.
func (m *Manager) swapState(
	ctx context.Context, base, next *metadata.State,
) (result *metadata.State, isApplied bool, err error) {
	updateID := rand.Uint64()
	next.Version, next.ClusterVersion = base.Version+1, next.GetClusterVersion()
	next.RecordFormerEmbeddings(base.Schema, time.Now())
	next.RecordFormerReplicas(base)
	next.UpdateIDs = metadata.AppendToHistory(base.UpdateIDs, updateID, metadata.UpdateHistoryLength)
	encoded, err := metadata.EncodeState(next)
	if err != nil {
		return nil, false, err
	}
	// A larger state would wait for disk space, and stop every group of the node.
	if getMaxBytes := m.config.GetMaxStateBytes; getMaxBytes != nil && len(encoded.Data) > getMaxBytes() {
		return nil, false, apierror.New(apierror.Unavailable,
			"the cluster metadata would take %d bytes, and this node's full disk stores at most %d", len(encoded.Data), getMaxBytes())
	}
	if result, err = m.exchangeWithLeader(ctx, &peerpb.ExchangeRequest{
		StateVersion: base.Version, State: encoded.Data,
	}); err != nil {
		return nil, false, err
	}
	isApplied = slices.Contains(result.UpdateIDs, updateID)
	if !isApplied && result.Version-base.Version > metadata.UpdateHistoryLength {
		return nil, false, apierror.New(apierror.OutcomeUnknown,
			"the cluster metadata changed %d times during the update, and remembers only %d",
			result.Version-base.Version, metadata.UpdateHistoryLength)
	}
	return result, isApplied, nil
}

// exchangeWithLeader repeats request until a metadata leader serves it, and
// adopts the response. Repeating a swap is safe, as it names its version. Slow disks may need
// more than callTimeout for each repetition, so a swap that may have been served is first followed by a read.
func (m *Manager) exchangeWithLeader(ctx context.Context, request *peerpb.ExchangeRequest) (*metadata.State, error) {
	code, lastErr := apierror.Unavailable, errors.New("no leader is known")
	attempt := request
	for ctx.Err() == nil && m.lifetime.Err() == nil {
		for _, node := range m.listLeaderCandidates() {
			if ctx.Err() != nil {
				break
			}
			response, mayBeServed, err := m.callExchange(ctx, node, attempt)
			isOutcomeRead := attempt != request
			if len(attempt.State) > 0 && mayBeServed {
				code, attempt = apierror.OutcomeUnknown, &peerpb.ExchangeRequest{StateVersion: request.StateVersion}
			}
			if err != nil {
				m.leaderHint.CompareAndSwap(uint64(node), 0)
				lastErr = err
				continue
			}
			if response.Leader != 0 {
				m.leaderHint.Store(response.Leader)
			}
			if !response.Served {
				continue
			}
			if isOutcomeRead && len(response.State) == 0 {
				attempt = request
				break
			}
			if len(response.State) > 0 {
				// A hung disk must leave the caller time to try another node.
				adoptionContext, cancel := context.WithTimeout(ctx, updateTimeout)
				err := m.AdoptBytes(adoptionContext, response.State)
				cancel()
				if err != nil {
					return nil, apierror.From(err, code)
				}
			}
			return m.GetState(), nil
		}
		concurrent.WaitForEvent(ctx, nil, exchangeRetryInterval)
	}
	return nil, apierror.New(code, "the metadata group, which needs a majority of its %d voters, did not answer: %v",
		len(m.GetState().Metadata.Members), lastErr)
}

// listLeaderCandidates returns the nodes that may lead, the likeliest first.
func (m *Manager) listLeaderCandidates() []transport.NodeID {
	hints := []transport.NodeID{0, transport.NodeID(m.leaderHint.Load())}
	if group := m.getMetadataGroup(); group != nil {
		hints[0] = group.GetStatus().Leader
	}
	state := m.GetState()
	voters := slices.Concat(state.Metadata.Members, state.Metadata.Target)
	rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	var candidates []transport.NodeID
	for _, node := range append(hints, voters...) {
		if node != 0 && !slices.Contains(candidates, node) {
			candidates = append(candidates, node)
		}
	}
	return candidates
}

// callExchange also reports whether node has, or may have, served the request on any path.
func (m *Manager) callExchange(
	ctx context.Context, node transport.NodeID, request *peerpb.ExchangeRequest,
) (*peerpb.ExchangeResponse, bool, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if node == m.config.Self.ID {
		response, err := m.serveExchange(ctx, request)
		return response, err != nil || response.Served, err
	}
	var mayBeServed atomic.Bool
	send := func(ctx context.Context, client peerpb.ClusterClient) (*peerpb.ExchangeResponse, error) {
		response, err := client.Exchange(ctx, request)
		if response.GetServed() || err != nil && !transport.WasNotSent(err) {
			mayBeServed.Store(true)
		}
		return response, err
	}
	response, err := callWithRelay(ctx, m, node, send)
	return response, mayBeServed.Load(), err
}

func (m *Manager) serveExchange(ctx context.Context, request *peerpb.ExchangeRequest) (*peerpb.ExchangeResponse, error) {
	group := m.getMetadataGroup()
	if group == nil {
		return &peerpb.ExchangeResponse{}, nil
	}
	status := group.GetStatus()
	response := &peerpb.ExchangeResponse{Leader: uint64(status.Leader)}
	if !status.IsLeader {
		return response, nil
	}
	var err error
	if len(request.State) == 0 {
		_, err = group.ReadBarrier(ctx)
	} else {
		err = m.proposeState(ctx, group, request)
	}
	if errors.Is(err, replica.ErrNotLeader) || errors.Is(err, replica.ErrDropped) {
		return response, nil
	}
	if err != nil {
		return nil, err
	}
	current := m.register.Load()
	if current == nil {
		return nil, errors.New("the node left the metadata group during the request")
	}
	response.Served = true
	if state := current.value.Load().state; state.Version != request.StateVersion {
		response.State = state.Data
	}
	return response, nil
}

// proposeState returns once the request's state is applied or has lost its swap.
func (m *Manager) proposeState(ctx context.Context, group *host.Group, request *peerpb.ExchangeRequest) error {
	// A command that does not decode would stop every replica.
	proposal, err := metadata.DecodeState(request.State)
	if err != nil {
		return err
	}
	if proposal.Version != request.StateVersion+1 {
		return fmt.Errorf("the proposed state has version %d, expected %d", proposal.Version, request.StateVersion+1)
	}
	done := make(chan error, 1)
	group.Propose(request.State, func(_ any, err error) { done <- err })
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
