package shortcode

// A block of blockLength components takes blockBytes. Byte i has component i in its low half, and component
// i+blockBytes in its high half, so that a mask and a shift yield two vectors in the order of the query.
const blockLength, blockBytes = 64, 32

// multiplyRowsPortable stores the dot product of the int8 query and the unsigned 4-bit components of each of slots.
// It defines the results of the assembly kernels. The length of query is a positive multiple of blockLength, and a
// row of table has half as many bytes.
func multiplyRowsPortable(query, table []byte, slots []uint32, products []int32) {
	rowBytes := len(query) / 2
	for i, slot := range slots {
		var sum int32
		for j, pair := range table[int(slot)*rowBytes:][:rowBytes] {
			index := j/blockBytes*blockLength + j%blockBytes
			sum += int32(pair&maxLevel)*int32(int8(query[index])) + int32(pair>>4)*int32(int8(query[index+blockBytes]))
		}
		products[i] = sum
	}
}

// expandLevelsPortable stores scale * (2*level - maxLevel) for each component of a row.
func expandLevelsPortable(levels []byte, scale float32, values []float32) {
	for start := 0; start < len(levels); start += blockBytes {
		output := (*[blockLength]float32)(values[2*start:])
		for i, pair := range (*[blockBytes]byte)(levels[start:]) {
			output[i], output[i+blockBytes] = scale*levelValues[pair&maxLevel], scale*levelValues[pair>>4]
		}
	}
}
