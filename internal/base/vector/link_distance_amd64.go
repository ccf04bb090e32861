package vector

// sumLinkSquaresSIMD processes a prefix whose length is a multiple of 32, or nothing unless hasAVX2 is set.
//
//go:noescape
func sumLinkSquaresSIMD(a, b []float32) (squaredDistance, squaredNorm float32, done int)
