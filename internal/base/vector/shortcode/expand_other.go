//go:build !amd64

package shortcode

func expandLevels(levels []byte, scale float32, values []float32) {
	expandLevelsPortable(levels, scale, values)
}
