package index

import (
	"github.com/lagbound/lagbound/internal/base/geo"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

const (
	firstRadiusMeters = 200
	// haversineGrowth about quadruples the radius of a circle.
	haversineGrowth = 16
)

// walkCircles reads the rows up to the last result in an ascending sort key with Near, from growing circles.
// It stops before its walks cost more than half of maxCost. It omits no row after start, which may be nil.
func (q *query) walkCircles(depth int, start *record.Position, maxCost int) (complete bool, err error) {
	sortKey := q.order.GetSortKey(depth)
	circle := geo.NewCircle(*sortKey.Near, firstRadiusMeters)
	if start != nil {
		value := start.GetSortValue(depth)
		if value.Type == record.Null {
			return false, nil
		}
		circle.MaxHaversine = min(1, max(circle.MaxHaversine, 2*sortKey.GetCircle(value).MaxHaversine))
	}
	for remainingCost := maxCost / 2; circle.MaxHaversine < 1; {
		var walk *fieldindex.Walk
		if err := q.RunSlice(func() { walk = sortKey.NewCircleWalk(circle) }); err != nil {
			return false, err
		}
		if remainingCost -= walk.Length; remainingCost < 0 {
			break
		}
		if complete, err := q.WalkRows(walk, maxCost, q.results.Limit, q.offerRows); !complete || err != nil {
			return false, err
		}
		q.results.Compact()
		// An edit during the walk can put results outside the circle.
		if last := q.results.GetLast(); last != nil && last.GetSortValue(depth).Type != record.Null &&
			sortKey.GetCircle(last.GetSortValue(depth)).MaxHaversine <= circle.MaxHaversine {
			return true, nil
		}
		circle.MaxHaversine *= haversineGrowth
	}
	return false, nil
}
