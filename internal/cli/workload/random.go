package workload

import "math"

// stream is a SplitMix64 generator. Seeding costs nothing, so every attribute
// of every listing has its own stream.
type stream uint64

func (s *stream) nextUint64() uint64 {
	*s += 0x9e3779b97f4a7c15
	x := uint64(*s)
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// nextUniform returns a value in [0, 1).
func (s *stream) nextUniform() float64 {
	return float64(s.nextUint64()>>11) / (1 << 53)
}

// nextNormal approximates a standard normal value by a sum of four uniform ones.
func (s *stream) nextNormal() float32 {
	x := s.nextUint64()
	sum := x&0xffff + x>>16&0xffff + x>>32&0xffff + x>>48
	const mean, inverseDeviation = 2 * 0xffff, 1.7320508 / 0x10000
	return (float32(sum) - mean) * inverseDeviation
}

// deriveStream returns an independent stream for each value of label.
func (s stream) deriveStream(label uint64) stream {
	derived := stream(s.nextUint64() ^ label)
	return stream(derived.nextUint64())
}

// ComputeZipfRank maps uniform, in [0, 1), to a rank in [0, count). The
// probability of a rank is about proportional to 1/(rank+1).
func ComputeZipfRank(uniform float64, count int) int {
	return min(int(math.Exp(uniform*math.Log(float64(count+1))))-1, count-1)
}

// computeZipfShare returns the probability that ComputeZipfRank is in [first, end).
func computeZipfShare(first, end, count int) float64 {
	return math.Log(float64(end+1)/float64(first+1)) / math.Log(float64(count+1))
}
