package shortcode

import "math"

// The functions of this file define the results of the assembly kernels.

// A block of blockLength components takes blockBytes. Byte i has component i in its low half, and component
// i+blockBytes in its high half, so that a mask and a shift yield two vectors in the order of the query.
const blockLength, blockBytes = 64, 32

// levelWeightUnit is the levelWeight of combineLevels that stands for 1.
const levelWeightUnit = 1 << 11

// multiplyRowsPortable stores the dot product of the int8 query and the first unsigned 4-bit components of each of
// slots. The length of query is a positive multiple of blockLength. The assembly kernels may also overwrite products
// up to the next multiple of 4.
func multiplyRowsPortable(query, table []byte, rowBytes int, slots []uint32, products []int32) {
	for i, slot := range slots {
		var sum int32
		for j, pair := range table[int(slot)*rowBytes:][:len(query)/2] {
			index := j/blockBytes*blockLength + j%blockBytes
			sum += int32(pair&maxLevel)*int32(int8(query[index])) + int32(pair>>4)*int32(int8(query[index+blockBytes]))
		}
		products[i] = sum
	}
}

// levelValues holds 2*level - maxLevel.
var levelValues = [maxLevel + 1]float32{-15, -13, -11, -9, -7, -5, -3, -1, 1, 3, 5, 7, 9, 11, 13, 15}

// expandLevelsPortable stores scale * (2*level - maxLevel) for each component of a row.
func expandLevelsPortable(levels []byte, scale float32, values []float32) {
	for start := 0; start < len(levels); start += blockBytes {
		output := (*[blockLength]float32)(values[2*start:])
		for i, pair := range (*[blockBytes]byte)(levels[start:]) {
			output[i], output[i+blockBytes] = scale*levelValues[pair&maxLevel], scale*levelValues[pair>>4]
		}
	}
}

// quantizeResidualPortable packs the level of each component of residual times multiplier.
func quantizeResidualPortable(residual []float32, multiplier float32, levels []byte) {
	computeLevel := func(value float32) int32 {
		// The conversion prevents a fused multiply-add.
		return min(maxLevel, max(0, int32(float32(value*multiplier)+(maxLevel+1)/2)))
	}
	for start := 0; start < len(levels); start += blockBytes {
		block, pairs := (*[blockLength]float32)(residual[2*start:]), (*[blockBytes]byte)(levels[start:])
		for i := range pairs {
			pairs[i] = byte(computeLevel(block[i]) | computeLevel(block[i+blockBytes])<<4)
		}
	}
}

// combineLevelsPortable fills components with the int8 values of anchor times anchorWeight / 32768, plus
// (2*level - maxLevel) times levelWeight / levelWeightUnit, within ±127. It returns their sum, and that of their squares.
func combineLevelsPortable(levels, anchor, components []byte, anchorWeight, levelWeight int16) (sum, squareSum int32) {
	var terms [maxLevel + 1]int32
	for level := range terms {
		terms[level] = min(math.MaxInt8, max(math.MinInt8, (int32(16*(2*level-maxLevel))*int32(levelWeight)+1<<14)>>15))
	}
	combine := func(component, level byte) byte {
		value := (int32(int8(component))*int32(anchorWeight)+1<<14)>>15 + terms[level&maxLevel]
		value = min(math.MaxInt8, max(-math.MaxInt8, value))
		sum, squareSum = sum+value, squareSum+value*value
		return byte(value)
	}
	for start := 0; start < len(components); start += blockLength {
		input, output := (*[blockLength]byte)(anchor[start:]), (*[blockLength]byte)(components[start:])
		for i, pair := range (*[blockBytes]byte)(levels[start/2:]) {
			output[i], output[i+blockBytes] = combine(input[i], pair), combine(input[i+blockBytes], pair>>4)
		}
	}
	return sum, squareSum
}
