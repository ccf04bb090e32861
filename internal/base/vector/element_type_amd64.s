#include "textflag.h"

// LOAD_ARGUMENTS sets SI to the values, DI to their encoding, CX to the number to convert, and BX to 0.
// It sets the zero flag if there are none.
#define LOAD_ARGUMENTS \
	MOVQ    values_base+0(FP), SI \
	MOVQ    values_len+8(FP), CX \
	MOVQ    encoded_base+24(FP), DI \
	MOVBQZX ·hasAVX2(SB), AX \
	IMULQ   AX, CX \
	XORQ    BX, BX \
	ANDQ    $-8, CX

TEXT ·encodeFloat16SIMD(SB), NOSPLIT, $0-56
	LOAD_ARGUMENTS
	MOVQ CX, done+48(FP)
	JZ   done

loop:
	VMOVUPS   (SI)(BX*4), Y0
	VCVTPS2PH $0, Y0, (DI)(BX*2) // Mode 0 rounds to the nearest, with ties to even.
	ADDQ      $8, BX
	CMPQ      BX, CX
	JB        loop
	VZEROUPPER

done:
	RET

TEXT ·decodeFloat16SIMD(SB), NOSPLIT, $0-56
	LOAD_ARGUMENTS
	MOVQ CX, done+48(FP)
	JZ   done

loop:
	VCVTPH2PS (DI)(BX*2), Y0
	VMOVUPS   Y0, (SI)(BX*4)
	ADDQ      $8, BX
	CMPQ      BX, CX
	JB        loop
	VZEROUPPER

done:
	RET
