package shortcode

//go:noescape
func multiplyRows(query, table []byte, slots []uint32, products []int32)
