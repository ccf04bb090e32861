//go:build !amd64 && !arm64

package shortcode

func multiplyRows(query, table []byte, slots []uint32, products []int32) {
	multiplyRowsPortable(query, table, slots, products)
}
