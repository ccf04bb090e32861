package vector

// multiplyCodesPortable stores in products the int8 dot product of query and
// each of slots. Rows of table have the length of query, a multiple of
// blockBytes. The assembly kernels have the same contract and results.
func multiplyCodesPortable(query, table []byte, slots []uint32, products []int32) {
	for i, slot := range slots {
		row := table[int(slot)*len(query):][:len(query)]
		var even, odd int32
		for offset := 0; offset+4 <= len(query); offset += 4 {
			a, b := query[offset:offset+4], row[offset:offset+4]
			even += int32(int8(a[0]))*int32(int8(b[0])) + int32(int8(a[2]))*int32(int8(b[2]))
			odd += int32(int8(a[1]))*int32(int8(b[1])) + int32(int8(a[3]))*int32(int8(b[3]))
		}
		products[i] = even + odd
	}
}
