package coordinator

import (
	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// rank is where a record sorts: by distance in a search, by position in a query. A text search negates its scores.
// A candidate's rank comes from an index, and may be stale or approximate.
type rank struct {
	record.Position
	distance float64
	// errorMargin is peerpb.SearchResponse.ErrorMargin for a candidate.
	errorMargin float32
	// copySet is the element of peerpb.SearchResponse.CopySets for a candidate.
	copySet uint32
	group   record.Group
}

// scan is what one node is asked for.
type scan struct {
	limit int
	// share is the fraction of all candidates that the node is expected to hold.
	share float64
	// maxLength bounds limit, and the candidates with their spares.
	maxLength int
	// spareShift multiplies the spare candidates of each group by that power of two.
	spareShift int
	// copyLimit is peerpb.SearchRequest.CopyLimit.
	copyLimit int
	// expectedSpareCount sizes the memory that is reserved for the reply.
	expectedSpareCount int
	// attachment may be nil, and is immutable.
	attachment *peerpb.Attachment
}

// assignedScan is a scan of some ranges, and the node to ask first.
type assignedScan struct {
	routing.Assignment
	scan
}

// scanReply is a node's candidates, best first.
type scanReply struct {
	scan
	candidates []rank
	// records belong to the candidates from attachment.FirstIndex on.
	records []*peerpb.StoredRecord
	// hasBounds is peerpb.SearchResponse.HasBounds.
	hasBounds  bool
	watermarks []*peerpb.Watermark
	startToken []byte
	profile    *lagboundv1.NodeProfile
	// start is peerpb.SearchTextResponse.Start, and editedKeys is peerpb.SearchResponse.EditedKeys.
	start      *peerpb.EditPosition
	editedKeys []byte
	// spareCount of the candidates do not count toward the limit.
	spareCount int
	// groupEnds holds the index of the last candidate of each group that the node has cut off.
	groupEnds []int
}

// ranking is what differs between a search and a query.
type ranking interface {
	newScanCall([]record.Range, scan) routing.Call[scanReply]
	compareRanks(a, b rank) int
	// rankRecord ranks the current version of a record, or rejects it.
	rankRecord(record.Key, record.Record, *peerpb.StoredRecord) (rank, bool)
	// isResultFinal reports whether a full result that ends with last is final, given
	// that unread candidates rank at or after frontier. The only error is errUnranked.
	isResultFinal(last, frontier rank, progress readProgress) (bool, error)
}

// readProgress describes the candidates that a collector has read.
type readProgress struct {
	readCount int
	// matchCount excludes the rejected candidates.
	matchCount int
	// usefulCount is the length of the shortest prefix of the candidates that holds
	// every hit nearer than the last.
	usefulCount    int
	distanceErrors distanceErrors
	// hasBounds says that the distances of all sources are statistical lower bounds.
	hasBounds bool
}
