package geo

import (
	"cmp"
	"math"
	"slices"
)

const (
	// maxCellCount bounds the squares that cover a box. Each costs a lookup in an index, or a pass of a scan.
	maxCellCount = 16
	// boxMargin, in microdegrees, exceeds the rounding errors of NewBox, which are largest where math.Asin nears 1.
	boxMargin = 10
)

// Circle holds the points whose ComputeHaversine from Center is at most MaxHaversine, which is from 0 to 1.
type Circle struct {
	Center       Point
	MaxHaversine float64
}

// NewCircle returns the points within radiusMeters of center. radiusMeters must not be negative.
func NewCircle(center Point, radiusMeters float64) Circle {
	halfAngle := radiusMeters / (2 * EarthRadiusMeters)
	if halfAngle >= math.Pi/2 {
		return Circle{center, 1}
	}
	// A cursor holds a hash of the filter, so every architecture must compute the same circle.
	sine, _, _, _ := computeSines(halfAngle, 0, 0, 0)
	return Circle{center, min(1, sine*sine)}
}

// Contains reports whether point is in c or on its boundary.
func (c Circle) Contains(point Point) bool { return c.Center.ComputeHaversine(point) <= c.MaxHaversine }

// Box holds the points whose coordinates differ from those of a center by at most a half height and a half width.
type Box struct{ north, east, halfHeight, halfWidth int64 }

// NewBox returns a box that contains circle. It has every longitude if circle reaches a pole.
func NewBox(circle Circle) Box {
	convertRadians := func(radians float64) int64 { return int64(radians/radiansPerMicrodegree) + boxMargin }
	box := Box{halfHeight: convertRadians(convertHaversineToRadians(circle.MaxHaversine)), halfWidth: straightAngle}
	box.north, box.east = circle.Center.getCoordinates()
	if colatitude := measureColatitude(box.north); box.halfHeight < colatitude {
		sine := math.Sin(convertToRadians(box.halfHeight)) / math.Sin(convertToRadians(colatitude))
		box.halfWidth = convertRadians(math.Asin(min(1, sine)))
	}
	return box
}

// Contains reports whether point is in b. It is several times faster than Circle.Contains.
func (b *Box) Contains(point Point) bool {
	north, east := point.getCoordinates()
	return max(north-b.north, b.north-north) <= b.halfHeight && measureLongitudeDifference(east, b.east) <= b.halfWidth
}

// Range holds the points from First to Last, inclusive.
type Range struct{ First, Last Point }

// span holds the coordinates from first to last, inclusive.
type span struct{ first, last int64 }

func (s span) countCells(shift int) int64 { return s.last>>shift - s.first>>shift + 1 }

// listLongitudeSpans returns two spans if b reaches the antimeridian, whose points have two longitudes.
func (b *Box) listLongitudeSpans() []span {
	switch first, last := b.east-b.halfWidth, b.east+b.halfWidth; {
	case b.halfWidth >= straightAngle:
		return []span{{0, fullAngle}}
	case first <= 0:
		return []span{{0, last}, {first + fullAngle, fullAngle}}
	case last >= fullAngle:
		return []span{{0, last - fullAngle}, {first, fullAngle}}
	default:
		return []span{{first, last}}
	}
}

// ListRanges returns sorted, disjoint ranges that contain b: the smallest aligned squares of which maxCellCount suffice.
func (b *Box) ListRanges() []Range {
	latitudes := span{max(0, b.north-b.halfHeight), min(straightAngle, b.north+b.halfHeight)}
	longitudeSpans, shift := b.listLongitudeSpans(), 0
	for ; ; shift++ {
		var cellCount int64
		for _, longitudes := range longitudeSpans {
			cellCount += latitudes.countCells(shift) * longitudes.countCells(shift)
		}
		if cellCount <= maxCellCount {
			break
		}
	}
	cells := make([]Range, 0, maxCellCount)
	for _, longitudes := range longitudeSpans {
		for north := latitudes.first >> shift; north <= latitudes.last>>shift; north++ {
			for east := longitudes.first >> shift; east <= longitudes.last>>shift; east++ {
				first := interleaveCoordinates(north<<shift, east<<shift)
				cells = append(cells, Range{first, first + 1<<(2*shift) - 1})
			}
		}
	}
	return mergeCells(cells)
}

// mergeCells joins equal and adjacent ranges of one size.
func mergeCells(cells []Range) []Range {
	slices.SortFunc(cells, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	merged := cells[:1]
	for _, cell := range cells[1:] {
		if last := &merged[len(merged)-1]; cell.First <= last.Last+1 {
			last.Last = cell.Last
		} else {
			merged = append(merged, cell)
		}
	}
	return merged
}
