//go:build !amd64 && !arm64

package shortcode

func multiplyRows(query, table []byte, rowBytes int, slots []uint32, products []int32) {
	multiplyRowsPortable(query, table, rowBytes, slots, products)
}
