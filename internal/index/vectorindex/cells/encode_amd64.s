#include "textflag.h"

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
