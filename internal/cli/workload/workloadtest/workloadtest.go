// Package workloadtest reads data sets for tests and benchmarks.
package workloadtest

import (
	"encoding/binary"
	"fmt"
	"os"

	"github.com/lagbound/lagbound/internal/base/record"
)

// ReadFvecs reads at least one vector. Each is a little-endian int32 length and that many float32 values.
func ReadFvecs(path string) (vectors [][]float32, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for len(data) > 0 || len(vectors) == 0 {
		if len(data) < 4 || (len(data)-4)/4 < int(binary.LittleEndian.Uint32(data)) {
			return nil, fmt.Errorf("%s ends within vector %d", path, len(vectors))
		}
		end := 4 + 4*int(binary.LittleEndian.Uint32(data))
		vectors, data = append(vectors, record.Embedding(data[4:end]).Decode(nil)), data[end:]
	}
	return vectors, nil
}
