#include "textflag.h"

// BUTTERFLY combines Y0 with its permutation Y1. mask selects the lanes that get the difference.
#define BUTTERFLY(mask, result) \
	VSUBPS   Y0, Y1, Y2; \
	VADDPS   Y0, Y1, Y0; \
	VBLENDPS mask, Y2, Y0, result

// WITHIN_REGISTER multiplies 8 values by their factors, and leaves their first three stages in result.
#define WITHIN_REGISTER(offset, result) \
	VMOVUPS    offset(DI)(CX*1), Y0; \
	VMULPS     offset(SI)(CX*1), Y0, Y0; \
	VPERMILPS  $0xb1, Y0, Y1; \
	BUTTERFLY($0xaa, Y0); \
	VPERMILPS  $0x4e, Y0, Y1; \
	BUTTERFLY($0xcc, Y0); \
	VPERM2F128 $1, Y0, Y0, Y1; \
	BUTTERFLY($0xf0, result)

// PAIR replaces low and high by their sum and their difference.
#define PAIR(low, high) \
	VSUBPS  high, low, Y0; \
	VADDPS  high, low, low; \
	VMOVAPS Y0, high

// THREE_STAGES transforms Y8 to Y15.
#define THREE_STAGES \
	PAIR(Y8, Y9); PAIR(Y10, Y11); PAIR(Y12, Y13); PAIR(Y14, Y15); \
	PAIR(Y8, Y10); PAIR(Y9, Y11); PAIR(Y12, Y14); PAIR(Y13, Y15); \
	PAIR(Y8, Y12); PAIR(Y9, Y13); PAIR(Y10, Y14); PAIR(Y11, Y15)

TEXT ·transformHadamardAVX2(SB), NOSPLIT, $0-48
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), R8
	SHLQ $2, R8
	MOVQ factors_base+24(FP), SI
	XORQ CX, CX

withinBlock:
	WITHIN_REGISTER(0, Y8)
	WITHIN_REGISTER(32, Y9)
	WITHIN_REGISTER(64, Y10)
	WITHIN_REGISTER(96, Y11)
	WITHIN_REGISTER(128, Y12)
	WITHIN_REGISTER(160, Y13)
	WITHIN_REGISTER(192, Y14)
	WITHIN_REGISTER(224, Y15)
	THREE_STAGES
	VMOVUPS Y8, (DI)(CX*1)
	VMOVUPS Y9, 32(DI)(CX*1)
	VMOVUPS Y10, 64(DI)(CX*1)
	VMOVUPS Y11, 96(DI)(CX*1)
	VMOVUPS Y12, 128(DI)(CX*1)
	VMOVUPS Y13, 160(DI)(CX*1)
	VMOVUPS Y14, 192(DI)(CX*1)
	VMOVUPS Y15, 224(DI)(CX*1)
	ADDQ    $256, CX
	CMPQ    CX, R8
	JB      withinBlock

	// BX is the distance in bytes between the operands of the next stage.
	MOVQ $256, BX
	CMPQ R8, $2048
	JB   stage
	MOVQ DI, SI
	LEAQ (DI)(R8*1), DX

acrossBlocks:
	XORQ CX, CX

column:
	VMOVUPS (SI)(CX*1), Y8
	VMOVUPS 256(SI)(CX*1), Y9
	VMOVUPS 512(SI)(CX*1), Y10
	VMOVUPS 768(SI)(CX*1), Y11
	VMOVUPS 1024(SI)(CX*1), Y12
	VMOVUPS 1280(SI)(CX*1), Y13
	VMOVUPS 1536(SI)(CX*1), Y14
	VMOVUPS 1792(SI)(CX*1), Y15
	THREE_STAGES
	VMOVUPS Y8, (SI)(CX*1)
	VMOVUPS Y9, 256(SI)(CX*1)
	VMOVUPS Y10, 512(SI)(CX*1)
	VMOVUPS Y11, 768(SI)(CX*1)
	VMOVUPS Y12, 1024(SI)(CX*1)
	VMOVUPS Y13, 1280(SI)(CX*1)
	VMOVUPS Y14, 1536(SI)(CX*1)
	VMOVUPS Y15, 1792(SI)(CX*1)
	ADDQ    $32, CX
	CMPQ    CX, $256
	JB      column
	ADDQ    $2048, SI
	CMPQ    SI, DX
	JB      acrossBlocks
	MOVQ    $2048, BX

	// CX visits the offsets that lack the bit of BX.
stage:
	CMPQ BX, R8
	JAE  done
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
	JMP     stage

done:
	VZEROUPPER
	RET
