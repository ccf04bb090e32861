package lag

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

const probeRecordCount = 256

// probe is an acknowledged patch that gave the field "probe" a unique value.
type probe struct {
	id, phaseName  string
	acknowledgedAt time.Time
}

// probeSet measures the time from the acknowledgment of a patch until a bounded search returns it.
// Unlike a query, a search finds only what the index holds.
type probeSet struct {
	t         *testing.T
	embedding []float32
	// usesText makes a patch also put its value in the title, where a text search must find it.
	usesText  bool
	lastValue atomic.Int64
	// freeIDs holds the records that have no patch in progress.
	freeIDs chan string

	mutex   sync.Mutex
	pending map[int64]probe
	// lags has an interval for each returned probe, by the name of its phase.
	lags            map[string][]interval
	lastSearchError error
}

func createProbes(t *testing.T, connection *client.Client, embedding []float32) *probeSet {
	p := &probeSet{
		t: t, embedding: embedding, freeIDs: make(chan string, probeRecordCount),
		pending: map[int64]probe{}, lags: map[string][]interval{},
	}
	request := &lagboundv1.WriteRequest{}
	for i := range probeRecordCount {
		put := &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("probe-", i), Embedding: embedding,
		}
		request.Operations = append(request.Operations, put)
		p.freeIDs <- put.Id
	}
	response, err := connection.Write(t.Context(), request)
	require.NoError(t, err)
	require.NoError(t, client.GetFirstError(response))
	return p
}

// createPatch returns nil if no record is free. Otherwise recordResult must follow.
func (p *probeSet) createPatch() *lagboundv1.Operation {
	select {
	case id := <-p.freeIDs:
		value := p.lastValue.Add(1)
		fields := client.Fields{"probe": client.Int64(value)}
		if p.usesText {
			fields["title"] = client.Text(fmt.Sprint(value))
		}
		return &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: id, Fields: fields}
	default:
		return nil
	}
}

func (p *probeSet) recordResult(patch *lagboundv1.Operation, result *lagboundv1.OperationResult, phaseName string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if result.GetError() == nil {
		p.pending[patch.Fields["probe"].GetInt64()] = probe{patch.Id, phaseName, time.Now()}
	} else if result.GetError().GetCode() != client.OutcomeUnknown { // Such a patch could replace a later one.
		p.freeIDs <- patch.Id
	}
}

func (p *probeSet) listPendingValues() []int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Keys(p.pending))
}

// searchPending requires that an answer has each probe that was acknowledged more than lagBound before the request.
func (p *probeSet) searchPending(ctx context.Context, connection *client.Client) {
	values := p.listPendingValues()
	if len(values) == 0 {
		return
	}
	request := &lagboundv1.SearchRequest{Embedding: p.embedding, Filter: client.Filter{"probe": client.In(values...)}}
	if p.usesText {
		const maxTermCount = 32
		values = slices.Sorted(slices.Values(values))[:min(len(values), maxTermCount)]
		query := &lagboundv1.TextQuery{Query: fmt.Sprint(values), Match: lagboundv1.TextMatch_TEXT_MATCH_ANY}
		request = &lagboundv1.SearchRequest{Text: query}
	}
	request.K = proto.Uint32(uint32(len(values)))
	startedAt := time.Now()
	response, err := connection.Search(ctx, request)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err != nil {
		assert.Contains(p.t, []client.Code{client.Overloaded, client.Unavailable}, client.GetCode(err), "%v", err)
		p.lastSearchError = err
		return
	}
	for _, found := range response.GetRecords() {
		value := found.GetFields()["probe"].GetInt64()
		returned, isPending := p.pending[value]
		if assert.True(p.t, isPending, "the search for %v returned %d", values, value) {
			p.lags[returned.phaseName] = append(p.lags[returned.phaseName], interval{returned.acknowledgedAt, time.Now()})
			delete(p.pending, value)
			p.freeIDs <- returned.id
		}
	}
	for _, value := range values {
		if missing, isPending := p.pending[value]; isPending {
			assert.LessOrEqual(p.t, startedAt.Sub(missing.acknowledgedAt), lagBound, "age of %+v, which a search omitted", missing)
		}
	}
}
