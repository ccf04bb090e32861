package shortcode

//go:noescape
func multiplyRows(query, table []byte, rowBytes int, slots []uint32, products []int32)
