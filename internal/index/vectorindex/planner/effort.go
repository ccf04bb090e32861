package planner

import "cmp"

// DefaultEf is the Ef that equals an effort of 1.
const DefaultEf = 64

// MinEffort is the lowest effort at which every case of test/recall passes.
const MinEffort = 0.5

// Those cases ask for a first page of at most maxReducedLimit results. Other searches have an effort of at least 1.
const maxReducedLimit = 32

// Efforts scales the margin of a traversal's beam, and the work of a scan of cells. 0 means 1.
type Efforts struct{ Graph, Cells float64 }

// getClientEffort is 1 without an Ef. Only a client's choice weakens the rules that protect rare kinds of queries.
func (s *Search) getClientEffort() float64 { return float64(cmp.Or(s.Ef, DefaultEf)) / DefaultEf }

func (s *Search) resolveEffort(effort float64) float64 {
	switch {
	case s.Ef != 0 || effort == 0:
		return s.getClientEffort()
	case s.Limit > maxReducedLimit || s.SkippedShare > 0:
		return max(1, effort)
	default:
		return effort
	}
}

func (s *Search) getGraphEffort() float64 { return s.resolveEffort(s.Efforts.Graph) }

func (s *Search) getCellEffort() float64 { return s.resolveEffort(s.Efforts.Cells) }
