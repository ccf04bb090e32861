package dataservice

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// targetListingDuration is well below the time that other reads wait for the listing's scan memory.
	targetListingDuration = 200 * time.Millisecond
	initialListingSize    = 32 * purgePageSize
	maxListingGrowth      = 4
	maxListingSizeCount   = 4096
)

type listingID struct{ shardID, purgeID uint64 }

// listingSizes holds the number of records that the next listing of a purge covers in a shard. A size outlasts its
// step, so that a listing which timed out is not repeated. Any size gives the same matches.
type listingSizes struct {
	mutex sync.Mutex
	sizes map[listingID]float64
}

func (l *listingSizes) getSize(id listingID) float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if size, exists := l.sizes[id]; exists {
		return size
	}
	return float64(failpoint.Vary(initialListingSize, 8))
}

func (l *listingSizes) setSize(id listingID, size float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sizes == nil || len(l.sizes) >= maxListingSizeCount {
		l.sizes = map[listingID]float64{}
	}
	l.sizes[id] = max(size, purgePageSize)
}

// purgeListing is the part of a shard in which one index query looks for matches.
type purgeListing struct {
	id       listingID
	after    record.Key
	keyRange record.Range
	// size is the estimated number of records in keyRange, unless the shard ends sooner.
	size float64
}

func (p *purgeStep) planListing(after record.Key) purgeListing {
	state := p.replica.GetState()
	listing := purgeListing{id: listingID{state.ID, p.request.GetPurgeId()}, after: after}
	recordCount, keyRange := float64(max(state.RecordCount, 1)), p.request.GetRange().ToRange()
	listing.size = min(p.service.listingSizes.getSize(listing.id), recordCount)
	width := listing.size / recordCount * float64(keyRange.Last-keyRange.First)
	// After a split, the cursor may be on either side of the range.
	keyRange.First = min(max(keyRange.First, after.Hash()), keyRange.Last)
	if width < float64(keyRange.Last-keyRange.First) {
		keyRange.Last = keyRange.First + uint64(width)
	}
	listing.keyRange = keyRange
	return listing
}

// adaptListingSize scales the next listing to take target. A failure that is faster says nothing about the cost.
func (p *purgeStep) adaptListingSize(listing purgeListing, duration, target time.Duration, hasFailed bool) {
	if factor := float64(target) / float64(max(duration, 1)); factor < 1 || !hasFailed {
		p.service.listingSizes.setSize(listing.id, listing.size*min(factor, maxListingGrowth))
	}
}

// listMatches asks the local index, or another replica's while that is recovering. If the listing ends before the
// shard does, its last possible key follows the matches, to advance the cursor.
func (p *purgeStep) listMatches(
	ctx context.Context, after record.Key,
) (keys []record.Key, isLastPage bool, refusal *peerpb.Refusal) {
	listing := p.planListing(after)
	keys, refusal = p.listLocalMatches(ctx, listing)
	p.hasLocalBarrier = refusal == nil
	peers := p.service.config.Transport
	for _, member := range p.replica.GetRaftStatus().Members {
		if refusal != nil && member.Node != peers.NodeID() {
			keys, refusal = p.listPeerMatches(ctx, listing, peerpb.NewDataClient(peers.GetConnection(member.Node)))
		}
	}
	if refusal != nil || len(keys) == purgePageSize {
		return keys, false, refusal
	}
	if listing.keyRange.Last == p.request.GetRange().GetLast() {
		return keys, true, nil
	}
	lastKey := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, listing.keyRange.Last), math.MaxUint64)
	return append(keys, record.Key(lastKey)), false, nil
}

func (p *purgeStep) newScope(listing purgeListing, isStrong bool) *peerpb.Scope {
	ranges := []*peerpb.Range{peerpb.NewRange(listing.keyRange)}
	return &peerpb.Scope{Ranges: ranges, Filter: p.request.GetFilter(), Strong: isStrong}
}

// listLocalMatches times only the scan, because no listing size shortens the waits for a barrier or a slot.
func (p *purgeStep) listLocalMatches(ctx context.Context, listing purgeListing) ([]record.Key, *peerpb.Refusal) {
	var positions []record.Position
	request := p.newScope(listing, !p.hasLocalBarrier)
	outcome, err := p.service.scanIndex(ctx, request, request.GetStrong(), nil,
		func(current *index.Index, scope index.Scope) (err error) {
			start := time.Now()
			failpoint.Reach("purge/before-listing")
			positions, err = current.Query(ctx,
				index.QueryRequest{Scope: scope, After: &record.Position{Key: listing.after}, Limit: purgePageSize})
			p.adaptListingSize(listing, time.Since(start), targetListingDuration, err != nil)
			return err
		})
	return p.extractKeys(positions, outcome.refusals, err)
}

// listPeerMatches passes a barrier for every page, so its target duration is half of what the call may take.
func (p *purgeStep) listPeerMatches(
	ctx context.Context, listing purgeListing, client peerpb.DataClient,
) ([]record.Key, *peerpb.Refusal) {
	lagBound, start := p.service.data.Load().LagBound, time.Now()
	ctx, cancel := context.WithTimeout(ctx, lagBound)
	defer cancel()
	response, err := client.Query(ctx, &peerpb.QueryRequest{
		Scope: p.newScope(listing, true), After: record.Position{Key: listing.after}.Append(nil), Limit: purgePageSize,
	})
	hasFailed := err != nil || len(response.GetRefusals()) > 0
	p.adaptListingSize(listing, time.Since(start), min(lagBound, maxPurgeIndexLag)/2, hasFailed)
	var positions []record.Position
	decoder := wire.NewDecoder(response.GetPositions())
	for decoder.HasMore() {
		positions = append(positions, record.ReadPosition(&decoder))
	}
	return p.extractKeys(positions, response.GetRefusals(), errors.Join(err, decoder.Err()))
}

func (p *purgeStep) extractKeys(
	positions []record.Position, refusals []*peerpb.Refusal, err error,
) (keys []record.Key, _ *peerpb.Refusal) {
	if err != nil {
		return nil, p.service.refuse(p.request.GetRange().ToRange(), err)
	}
	if len(refusals) > 0 {
		return nil, refusals[0]
	}
	for _, position := range positions {
		keys = append(keys, position.Key)
	}
	return keys, nil
}
