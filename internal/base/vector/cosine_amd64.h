// Macros that several kernels share. In the cosine kernels, X9 holds zeros, and X10 holds float ones.

// COMPUTE_SCALES turns int32 squared norms into 1/sqrt(max(1, squaredNorm)).
#define COMPUTE_SCALES(lanes) \
	VCVTDQ2PS lanes, lanes \
	VMAXPS    X10, lanes, lanes \
	VSQRTPS   lanes, lanes \
	VDIVPS    lanes, X10, lanes

// COMPUTE_DISTANCES leaves max(0, 1 - product*(queryScale*scale)) of four rows in X4.
// X0 and X2 hold their products (even lanes) and squared norms (odd lanes), and X11 holds queryScale.
#define COMPUTE_DISTANCES \
	VSHUFPS   $0x88, X2, X0, X4 \
	VSHUFPS   $0xdd, X2, X0, X5 \
	VCVTDQ2PS X4, X4 \
	COMPUTE_SCALES(X5) \
	VMULPS    X11, X5, X5 \
	VMULPS    X5, X4, X4 \
	VSUBPS    X4, X10, X4 \
	VMAXPS    X9, X4, X4

#define STORE_LANE(lane) \
	LEAQ    (4*lane)(R9), AX \
	CMPQ    AX, R10 \
	CMOVQHI R10, AX \
	VPEXTRD $lane, X4, (AX)

// STORE_LAST_LANES stores CX lanes of X4 at R9. The other lanes repeat the last of those, so they are stored at its
// address, in R10. That needs no branch, and no masked store, which is slow on AMD.
#define STORE_LAST_LANES \
	LEAQ -4(R9)(CX*4), R10 \
	STORE_LANE(0) \
	STORE_LANE(1) \
	STORE_LANE(2) \
	STORE_LANE(3)
