package fieldindex

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/geo"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/tags"
)

// circleNanoseconds is the cost of testing one point: see journal/geo-points.md.
const circleNanoseconds = 30

// circlePredicate is a condition with Within. The ordered index, or the passes of a scan, select the rows in ranges,
// and filter decides each of those.
type circlePredicate struct {
	column *column
	circle geo.Circle
	box    geo.Box
	ranges []geo.Range
}

func compileWithin(c *column, condition *record.Condition) (*circlePredicate, error) {
	if c.codes == nil {
		return nil, fmt.Errorf("a condition on field %q has Within, which requires a geo_point", c.field.Name)
	}
	return newCirclePredicate(c, *condition.Within), nil
}

func newCirclePredicate(c *column, circle geo.Circle) *circlePredicate {
	box := geo.NewBox(circle)
	return &circlePredicate{column: c, circle: circle, box: box, ranges: box.ListRanges()}
}

// NewCircleWalk returns a walk over the rows in circle. The order must have Near.
func (o *Order) NewCircleWalk(circle geo.Circle) *Walk {
	t := newCirclePredicate(o.column, circle).buildTerm()
	w := &Walk{Length: t.getWalkLength(1)}
	w.addSegments(t.sources, nil)
	return w
}

func (p *circlePredicate) refresh() {}

func (p *circlePredicate) filter(rows []uint32) []uint32 {
	return filterPoints(p.column, rows, func(point geo.Point) bool { return p.box.Contains(point) && p.circle.Contains(point) })
}

// filterPoints compacts rows to those that have a point in c that accepts returns true for. No point has the code 0.
func filterPoints(c *column, rows []uint32, accepts func(geo.Point) bool) []uint32 {
	var codes [filterBatchSize]uint64
	count := 0
	for start := 0; start < len(rows); start += filterBatchSize {
		batch := rows[start:min(len(rows), start+filterBatchSize)]
		c.gatherCodes(batch, codes[:])
		for i, row := range batch {
			rows[count] = row
			count += convertToInt(codes[i] != 0 && accepts(geo.Point(decodeInt64(codes[i]))))
		}
	}
	return rows[:count]
}

func (p *circlePredicate) getIntervals() []interval {
	intervals := make([]interval, len(p.ranges))
	for i, r := range p.ranges {
		intervals[i] = interval{
			newValueBound(record.NewInt64(int64(r.First)), false), newValueBound(record.NewInt64(int64(r.Last)), true),
		}
	}
	return intervals
}

// buildTerm estimates the matches as the rows in ranges, which is an upper bound.
func (p *circlePredicate) buildTerm() term {
	t := newIntervalTerm(&p.column.index, p.getIntervals)
	t.predicate, t.sources[0].filters = p, []rowFilter{p.filter}
	return t
}

func (p *circlePredicate) countByRank() (count int, ok bool) { return 0, false }

// getScanCost omits circleNanoseconds, because a walk tests the same points.
func (p *circlePredicate) getScanCost() scanCost {
	return scanCost{
		pass: len(p.ranges) * getKernelCosts().rangePass, perRow: rowFilterCost,
		columns: record.NewFieldSet(p.column.field.ID),
	}
}

func (p *circlePredicate) narrowSelection(selected *rowSelection, start int) {
	var marked rowSelection
	for _, r := range p.ranges {
		markRange64(marked[:], p.column.codes.Items[start:], encodeInt64(int64(r.First)), uint64(r.Last-r.First))
	}
	selected.intersect(&marked)
}

func (p *circlePredicate) appendTagConditions(conditions []tags.Condition) []tags.Condition {
	return conditions
}
