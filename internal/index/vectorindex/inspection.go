package vectorindex

import (
	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/vectorindex/cells"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
	"github.com/lagbound/lagbound/internal/index/vectorindex/planner"
)

// Inspector exposes the internals of an Index to the tests and benchmarks of package index, which need a whole index
// around it. Nothing else may use it. Its methods are writer methods.
type Inspector struct {
	Graph *hnsw.Graph
	// Partition is nil if the index has no cells.
	Partition     *cells.Partition
	CellConfig    cells.Config
	CellMoveCount uint64
	DistanceMeter *admission.Meter

	index *Index
}

// Inspect returns an Inspector, which is valid until the index changes.
func (x *Index) Inspect() Inspector {
	return Inspector{
		Graph: x.graph, Partition: x.cells.partition, CellConfig: x.getCellConfig(cellHost{x}),
		CellMoveCount: x.cells.moves.GetPosition(), DistanceMeter: &x.distanceSampler.meter, index: x,
	}
}

// GetSlot returns the slot of row, or hnsw.NoSlot.
func (i Inspector) GetSlot(row uint32) uint32 { return i.index.links.getSlot(row) }

// GetFirstRow returns a row of slot, or rowtable.NoRow.
func (i Inspector) GetFirstRow(slot uint32) uint32 { return i.index.links.getFirstRow(slot) }

// RelinkRow moves row to the list of slot, and tells neither the graph nor the cells.
func (i Inspector) RelinkRow(row, slot uint32) { i.index.links.setSlot(row, slot) }

// OverwriteSlot sets the slot of row, and leaves the lists as they are.
func (i Inspector) OverwriteSlot(row, slot uint32) { i.index.links.slots.setTarget(row, slot) }

// OverwriteNextRow sets only the forward link of row in its slot's list.
func (i Inspector) OverwriteNextRow(row, next uint32) { i.index.links.nextRows.setTarget(row, next) }

// IsOriginDistant reports whether a load would discard the cells for their origin.
func (i Inspector) IsOriginDistant() bool { return i.Partition.IsOriginDistant(i.index.sampleRows()) }

// InstallCells gives partition to an index without cells.
func (i Inspector) InstallCells(partition *cells.Partition) error {
	return i.index.installCells(partition)
}

// SteppedSearch runs the steps of a search that its caller selects instead of the planner.
type SteppedSearch struct {
	Request *SearchRequest
	Plan    *planner.Search

	search *search
}

// NewSearch returns a search that has run no step.
func (i Inspector) NewSearch(reader *rowtable.Reader, request *SearchRequest) SteppedSearch {
	s := i.index.newSearch(reader, request)
	return SteppedSearch{Request: request, Plan: &s.plan, search: s}
}

// MakePlans begins the read, and sets Plan.
func (s SteppedSearch) MakePlans() error { return s.search.makePlans() }

// ScanRowRange measures the matches from row start up to end.
func (s SteppedSearch) ScanRowRange(start, end int) error {
	return s.search.ScanRowRange(start, end, s.search.offerRows)
}

// SearchApproximately follows Plan, and reports false if every match must be measured instead.
func (s SteppedSearch) SearchApproximately() (isComplete bool, err error) {
	return s.search.searchApproximately(s.Plan.PlanFirstStep())
}

// SearchCells scans the nearest cells, starting with those of neighbors, and reports false if they cannot answer.
func (s SteppedSearch) SearchCells(searcher *hnsw.Searcher, neighbors []hnsw.Neighbor) (isComplete bool, err error) {
	return s.search.searchCells(searcher, neighbors, false)
}

// GetResults returns the candidates so far, in order.
func (s SteppedSearch) GetResults() []Candidate { return s.search.results.Compact() }
