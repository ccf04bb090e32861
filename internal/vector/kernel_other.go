//go:build !amd64

package vector

import "unsafe"

func multiplyCodes(query, table []byte, slots []uint32, products []int32) {
	multiplyCodesPortable(query, table, slots, products)
}

func prefetchRows(unsafe.Pointer, int, []uint32) {}
