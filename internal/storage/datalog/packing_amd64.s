#include "textflag.h"

// These shuffles remove and restore the eighth byte of two pairs.
DATA  packShuffle<>+0(SB)/8, $0x0806050403020100
DATA  packShuffle<>+8(SB)/8, $0x80800e0d0c0b0a09
GLOBL packShuffle<>(SB), RODATA|NOPTR, $16
DATA  unpackShuffle<>+0(SB)/8, $0x8006050403020100
DATA  unpackShuffle<>+8(SB)/8, $0x800d0c0b0a090807
GLOBL unpackShuffle<>(SB), RODATA|NOPTR, $16

// LOAD_MASKS sets each float of Y14 to the sign bit, of Y13 to the packed sign bit, and of Y12 to the magnitude's bits.
#define LOAD_MASKS \
	VPCMPEQD Y12, Y12, Y12 \
	VPSLLD   $31, Y12, Y14 \
	VPSRLD   $4, Y14, Y13 \
	VPSRLD   $5, Y12, Y12

TEXT ·findLargestMagnitudeAVX2(SB), NOSPLIT, $0-28
	MOVQ  value_base+0(FP), SI
	MOVQ  value_len+8(FP), CX
	VPXOR Y0, Y0, Y0

nextGroup:
	SUBQ    $32, CX
	JS      done
	VMOVDQU (SI)(CX*1), Y1
	VPSLLD  $1, Y1, Y1
	VPMAXUD Y1, Y0, Y0
	JMP     nextGroup

done:
	VEXTRACTI128 $1, Y0, X1
	VPMAXUD      X1, X0, X0
	VPSRLDQ      $8, X0, X1
	VPMAXUD      X1, X0, X0
	VPSRLDQ      $4, X0, X1
	VPMAXUD      X1, X0, X0
	VMOVD        X0, AX
	SHRL         $1, AX
	MOVL         AX, ret+24(FP)
	VZEROUPPER
	RET

TEXT ·packGroupsAVX2(SB), NOSPLIT, $0-64
	MOVQ           output_base+0(FP), DI
	MOVQ           value_base+24(FP), SI
	MOVQ           value_len+32(FP), CX
	VPBROADCASTQ   bases+48(FP), Y11
	VBROADCASTI128 packShuffle<>(SB), Y10
	LOAD_MASKS
	XORQ           BX, BX

nextGroup:
	SUBQ         $32, CX
	JS           done
	VMOVDQU      (SI)(BX*8), Y0
	VPOR         Y14, Y0, Y1
	VPSUBD       Y11, Y1, Y1
	VMOVMSKPS    Y1, AX
	CMPL         AX, $0xff
	JNE          done
	VPSRLD       $4, Y0, Y0
	VPAND        Y13, Y0, Y0
	VPAND        Y12, Y1, Y1
	VPOR         Y1, Y0, Y0
	VPSRLQ       $32, Y0, Y1
	VPSLLQ       $28, Y1, Y1
	VPSLLQ       $32, Y0, Y0
	VPSRLQ       $32, Y0, Y0
	VPOR         Y1, Y0, Y0
	VPSHUFB      Y10, Y0, Y0
	VMOVDQU      X0, (DI)
	VEXTRACTI128 $1, Y0, 14(DI)
	ADDQ         $28, DI
	ADDQ         $4, BX
	JMP          nextGroup

done:
	MOVQ BX, pairCount+56(FP)
	VZEROUPPER
	RET

TEXT ·unpackGroupsAVX2(SB), NOSPLIT, $0-32
	MOVQ           value_base+0(FP), DI
	MOVQ           value_len+8(FP), CX
	VPBROADCASTQ   bases+24(FP), Y11
	VBROADCASTI128 unpackShuffle<>(SB), Y10
	LOAD_MASKS
	MOVQ           CX, AX
	SHRQ           $3, AX
	LEAQ           (DI)(CX*1), SI
	SUBQ           AX, SI

nextGroup:
	SUBQ        $32, CX
	JS          done
	SUBQ        $28, SI
	VMOVDQU     (SI), X0
	VINSERTI128 $1, 14(SI), Y0, Y0
	VPSHUFB     Y10, Y0, Y0
	VPSLLQ      $4, Y0, Y1
	VPBLENDD    $0xaa, Y1, Y0, Y0
	VPAND       Y13, Y0, Y1
	VPSLLD      $4, Y1, Y1
	VPAND       Y12, Y0, Y0
	VPADDQ      Y11, Y0, Y0
	VPOR        Y1, Y0, Y0
	VMOVDQU     Y0, (DI)(CX*1)
	JMP         nextGroup

done:
	VZEROUPPER
	RET
