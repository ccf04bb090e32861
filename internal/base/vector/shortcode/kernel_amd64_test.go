package shortcode

import "testing"

func TestAVX2KernelEqualsPortable(t *testing.T) {
	if !hasAVX2 {
		t.Skip("the CPU lacks AVX2")
	}
	checkKernel(t, multiplyRowsAVX2)
}

func TestVNNIKernelEqualsPortable(t *testing.T) {
	if !hasVNNI {
		t.Skip("the CPU lacks AVX-512 VNNI")
	}
	checkKernel(t, multiplyRowsVNNI)
}
