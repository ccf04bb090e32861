//go:build !amd64

package vector

func sumLinkSquaresSIMD(_, _ []float32) (squaredDistance, squaredNorm float32, done int) {
	return 0, 0, 0
}
