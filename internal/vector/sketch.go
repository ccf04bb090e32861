package vector

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
)

// A sketch holds the signs of a code after a fixed random rotation, at one bit
// per component. It estimates a cosine from a sixth of the bytes of a long code,
// so a search loads only the codes that may be near. See journal/short-codes.md.
const (
	// Below minSketchDimensions, a code is too short for a sketch to save time.
	minSketchDimensions = 320
	// A sketch ends with two float32 values, which replace as many bits of signs.
	trailerBytes = 8
	// sketchDeviation, over the square root of the number of signs, is the standard
	// deviation of an estimated cosine, relative to the sine of the true angle.
	sketchDeviation = 0.76
	// probeError covers the quantization of a Probe.
	probeError = 1e-3
)

// SketchMargin is the number of standard deviations by which an estimate must miss a limit.
var SketchMargin = 1.0

// rotationSigns holds 1 or -1 for each component.
var rotationSigns = func() (signs [MaxDimensions]float32) {
	source := rand.NewPCG(1, 2)
	for i := range signs {
		signs[i] = float32(source.Uint64()>>63)*2 - 1
	}
	return signs
}()

// getSketchBytes returns the length of a sketch, or 0 if a table has none.
func getSketchBytes(metric Metric, dimensions int) int {
	if !hasVNNI || metric == Dot || dimensions < minSketchDimensions {
		return 0
	}
	return 1 << bits.Len(uint(dimensions-1)) / 8
}

// Probe is a code that is rotated for comparisons with sketches.
type Probe struct {
	// components holds one int8 value for each bit of a sketch, and zeros for its trailer.
	components []byte
	rotated    []float32
	sum        int32
	// step is one unit of components, relative to the code's norm.
	step float64
	// norm is that of the embedding, for L2.
	norm float64
}

// HasSketches reports whether PrepareProbe and Screen may be called.
func (t *CodeTable) HasSketches() bool { return t.sketchBytes > 0 }

// PrepareProbe rotates code into probe, reusing its buffers.
func (t *CodeTable) PrepareProbe(probe *Probe, code *Code) {
	length := 8 * t.sketchBytes
	if probe.components == nil {
		probe.components, probe.rotated = make([]byte, length), make([]float32, length)
	}
	clear(probe.rotated[t.stride:])
	rotateCodeAVX512(code.components, &rotationSigns, probe.rotated)
	values := probe.rotated[:length-8*trailerBytes]
	largest := max(1, float64(math.Float32frombits(findLargestBits(values))))
	quantizeSIMD(values, maxComponent/largest, probe.components)
	probe.sum = sumComponents(probe.components)
	inverseNorm := float64(code.scale)
	if t.metric == L2 {
		norm := math.Sqrt(float64(code.squaredNorm))
		inverseNorm, probe.norm = 1/max(1, norm), norm*float64(code.scale)/maxComponent
	}
	probe.step = largest / maxComponent / math.Sqrt(float64(length)) * inverseNorm
}

var allOnes = func() (ones [MaxDimensions]byte) {
	for i := range ones {
		ones[i] = 1
	}
	return ones
}()

func sumComponents(components []byte) int32 { return multiplyPair(components, allOnes[:]) }

// multiplySigns turns a result of multiplySketchesVNNI into the product of the probe and the signs.
func (p *Probe) multiplySigns(product int32) float64 {
	return (float64(p.sum) - float64(product)*(2.0/255)) * p.step
}

func (t *CodeTable) setSketch(slot uint32, code *Code) {
	probe := t.probes.Get().(*Probe)
	defer t.probes.Put(probe)
	t.PrepareProbe(probe, code)
	sketch := t.sketches.Items[int(slot)*t.sketchBytes:][:t.sketchBytes]
	for i := range sketch {
		// The multiplication moves the eight sign bits into the highest byte.
		sketch[i] = byte(binary.LittleEndian.Uint64(probe.components[8*i:]) & 0x8080808080808080 * 0x02040810204081 >> 56)
	}
	var product [1]int32
	multiplySketchesVNNI(probe.components, t.sketches.Items, []uint32{slot}, product[:])
	trailer := sketch[len(sketch)-trailerBytes:]
	binary.LittleEndian.PutUint32(trailer, math.Float32bits(float32(1/max(1, probe.multiplySigns(product[0])))))
	binary.LittleEndian.PutUint32(trailer[4:], math.Float32bits(clampToFloat32(probe.norm)))
}

// PrefetchSketches starts loading the sketches of slots into the CPU cache.
func (t *CodeTable) PrefetchSketches(slots []uint32) {
	PrefetchRows(t.sketches.Items, t.sketchBytes, slots)
}

// Screen compacts slots to those whose distance from probe may be below limit.
// It drops a few of those just below. products is scratch memory of the same length.
func (t *CodeTable) Screen(probe *Probe, limit float32, slots []uint32, products []int32) []uint32 {
	products = products[:len(slots)]
	multiplySketchesVNNI(probe.components, t.sketches.Items, slots, products)
	squaredMargin := SketchMargin * SketchMargin * sketchDeviation * sketchDeviation / float64(8*(t.sketchBytes-trailerBytes))
	minCosine, count := 1-float64(limit), 0
	sketches, sketchBytes, isEuclidean := t.sketches.Items, t.sketchBytes, t.metric == L2
	for i, slot := range slots {
		trailer := binary.LittleEndian.Uint64(sketches[(int(slot)+1)*sketchBytes-trailerBytes:])
		if isEuclidean {
			a, b := probe.norm, float64(math.Float32frombits(uint32(trailer>>32)))
			minCosine = (a*a + b*b - float64(limit)*float64(limit)) / (2 * a * b)
		}
		gap := minCosine - probeError - probe.multiplySigns(products[i])*float64(math.Float32frombits(uint32(trailer)))
		slots[count] = slot
		// A zero vector can make the comparison false, which keeps the slot.
		if !(gap*math.Abs(gap) > squaredMargin*math.Abs(1-minCosine*minCosine)) {
			count++
		}
	}
	return slots[:count]
}
