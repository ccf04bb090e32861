#include "textflag.h"

// BUTTERFLY combines Y0 with its permutation Y1. mask selects the lanes that get the difference.
#define BUTTERFLY(mask) \
	VSUBPS   Y0, Y1, Y2; \
	VADDPS   Y0, Y1, Y0; \
	VBLENDPS mask, Y2, Y0, Y0

TEXT ·transformHadamardAVX2(SB), NOSPLIT, $0-48
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), R8
	SHLQ $2, R8
	MOVQ factors_base+24(FP), SI
	XORQ CX, CX

withinRegister:
	VMOVUPS    (DI)(CX*1), Y0
	VMULPS     (SI)(CX*1), Y0, Y0
	VPERMILPS  $0xb1, Y0, Y1
	BUTTERFLY($0xaa)
	VPERMILPS  $0x4e, Y0, Y1
	BUTTERFLY($0xcc)
	VPERM2F128 $1, Y0, Y0, Y1
	BUTTERFLY($0xf0)
	VMOVUPS    Y0, (DI)(CX*1)
	ADDQ       $32, CX
	CMPQ       CX, R8
	JB         withinRegister

	// BX is the distance in bytes between the operands. CX visits the offsets that lack its bit.
	MOVQ $32, BX

stage:
	LEAQ (DI)(BX*1), SI
	XORQ CX, CX

pair:
	VMOVUPS (DI)(CX*1), Y0
	VMOVUPS (SI)(CX*1), Y1
	VADDPS  Y1, Y0, Y2
	VSUBPS  Y1, Y0, Y3
	VMOVUPS Y2, (DI)(CX*1)
	VMOVUPS Y3, (SI)(CX*1)
	ADDQ    $32, CX
	MOVQ    CX, AX
	ANDQ    BX, AX
	ADDQ    AX, CX
	CMPQ    CX, R8
	JB      pair
	ADDQ    BX, BX
	CMPQ    BX, R8
	JB      stage
	VZEROUPPER
	RET

#define SUM_LANES(wide, narrow) \
	VEXTRACTF128 $1, wide, X0; \
	VADDPS  X0, narrow, narrow; \
	VHADDPS narrow, narrow, narrow; \
	VHADDPS narrow, narrow, narrow

TEXT ·encodeResidualAVX2(SB), NOSPLIT, $0-88
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), CX
	MOVQ         centroid_base+24(FP), BX
	VBROADCASTSS step+48(FP), Y14
	MOVQ         code_base+56(FP), DI
	VPCMPEQD     Y13, Y13, Y13
	VPSRLD       $1, Y13, Y13
	VPXOR        Y2, Y2, Y2
	VPXOR        Y3, Y3, Y3

loop:
	VPMOVSXBD    (BX), Y1
	VCVTDQ2PS    Y1, Y1
	VMOVUPS      (SI), Y0
	VFNMADD231PS Y14, Y1, Y0
	VMOVMSKPS    Y0, AX
	MOVB         AX, (DI)
	VFMADD231PS  Y0, Y0, Y3
	VANDPS       Y13, Y0, Y0
	VADDPS       Y0, Y2, Y2
	ADDQ         $32, SI
	ADDQ         $8, BX
	INCQ         DI
	SUBQ         $8, CX
	JG           loop
	SUM_LANES(Y2, X2)
	SUM_LANES(Y3, X3)
	VZEROUPPER
	MOVSS        X2, absoluteSum+80(FP)
	MOVSS        X3, squareSum+84(FP)
	RET

TEXT ·subtractOffsetsAVX2(SB), NOSPLIT, $0-48
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ offsets_base+24(FP), SI

loop:
	VMOVUPS -32(DI)(CX*4), Y0
	VSUBPS  -32(SI)(CX*4), Y0, Y0
	VMOVUPS Y0, -32(DI)(CX*4)
	SUBQ    $8, CX
	JG      loop
	VZEROUPPER
	RET
