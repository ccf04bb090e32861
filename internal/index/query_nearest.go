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

// walkCircles answers an ascending order with Near from growing circles. It is complete once a circle holds the whole
// page, and stops before its walks cost more than half of a collection of every match.
func (q *query) walkCircles() (complete bool, err error) {
	circle := geo.NewCircle(*q.order.Near, firstRadiusMeters)
	if after := q.results.After; after != nil {
		if after.Value.Type == record.Null {
			return false, nil
		}
		circle.MaxHaversine = min(1, max(circle.MaxHaversine, 2*q.order.GetCircle(after.Value).MaxHaversine))
	}
	for remainingCost := q.collection.Cost / 2; circle.MaxHaversine < 1; {
		var walk *fieldindex.Walk
		if err := q.RunSlice(func() { walk = q.order.NewCircleWalk(circle) }); err != nil {
			return false, err
		}
		if remainingCost -= walk.Length; remainingCost < 0 {
			break
		}
		if complete, err := q.WalkRows(walk, q.collection.Cost, q.results.Limit, q.offerRows); !complete || err != nil {
			return false, err
		}
		q.results.Compact()
		// An edit during the walk can put results outside the circle.
		if last := q.results.GetLast(); last != nil && last.Value.Type != record.Null &&
			q.order.GetCircle(last.Value).MaxHaversine <= circle.MaxHaversine {
			return true, nil
		}
		circle.MaxHaversine *= haversineGrowth
	}
	return false, nil
}
