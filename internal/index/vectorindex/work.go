package vectorindex

import "github.com/lagbound/lagbound/internal/index/vectorindex/planner"

// Work counts what a search has read. Unlike its duration, it does not depend on the machine.
type Work struct {
	// CodeCount distances were computed from whole codes, those of the graph's traversals and of centroids included.
	CodeCount int
	// BitCodeCount distances were bounded from 1-bit codes, of rows or of centroids.
	BitCodeCount int
	// CellCount cells were scanned.
	CellCount int
	// LastMethod has answered the last search. It is Traverse, ScanCells or Collect.
	LastMethod planner.Method
}

// Add includes other in w.
func (w *Work) Add(other Work) {
	w.CodeCount += other.CodeCount
	w.BitCodeCount += other.BitCodeCount
	w.CellCount += other.CellCount
}
