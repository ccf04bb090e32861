// Package vector computes distances between embeddings: exactly on float32
// values, and approximately on int8 codes with SIMD kernels.
package vector

import "fmt"

// Metric selects a distance function. Its values are stored on disk.
type Metric uint8

const (
	// Cosine is one minus the cosine of the angle.
	Cosine Metric = 1
	// L2 is the Euclidean distance.
	L2 Metric = 2
	// Dot is the negated dot product.
	Dot Metric = 3
)

var metricNames = map[Metric]string{Cosine: "cosine", L2: "l2", Dot: "dot"}

// ParseMetric returns the metric called name.
func ParseMetric(name string) (Metric, error) {
	for metric, metricName := range metricNames {
		if name == metricName {
			return metric, nil
		}
	}
	return 0, fmt.Errorf("metric is %q, expected cosine, l2 or dot", name)
}

func (m Metric) String() string { return metricNames[m] }
