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
