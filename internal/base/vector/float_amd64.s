#include "textflag.h"

// SELECT_PREFIX turns the length in CX into the number of values to process,
// clears the index BX, and sets the zero flag if there are none.
#define SELECT_PREFIX \
	MOVBQZX ·hasAVX2(SB), AX \
	IMULQ   AX, CX \
	XORQ    BX, BX \
	ANDQ    $-8, CX

#define ADD_PRODUCTS(offset, ab, aa, bb) \
	VCVTPS2PD   offset(SI)(BX*4), Y6 \
	VCVTPS2PD   offset(DI)(BX*4), Y7 \
	VFMADD231PD Y6, Y7, ab \
	VFMADD231PD Y6, Y6, aa \
	VFMADD231PD Y7, Y7, bb

TEXT ·addProductsSIMD(SB), NOSPLIT, $0-64
	MOVQ a_base+0(FP), SI
	MOVQ a_len+8(FP), CX
	MOVQ b_base+24(FP), DI
	MOVQ sums+48(FP), DX
	SELECT_PREFIX
	MOVQ CX, done+56(FP)
	JZ   done
	VMOVUPD 0(DX), Y0
	VMOVUPD 32(DX), Y1
	VMOVUPD 64(DX), Y2
	VMOVUPD 96(DX), Y3
	VMOVUPD 128(DX), Y4
	VMOVUPD 160(DX), Y5

nextEight:
	ADD_PRODUCTS(0, Y0, Y2, Y4)
	ADD_PRODUCTS(16, Y1, Y3, Y5)
	ADDQ $8, BX
	CMPQ BX, CX
	JB   nextEight
	VMOVUPD Y0, 0(DX)
	VMOVUPD Y1, 32(DX)
	VMOVUPD Y2, 64(DX)
	VMOVUPD Y3, 96(DX)
	VMOVUPD Y4, 128(DX)
	VMOVUPD Y5, 160(DX)
	VZEROUPPER

done:
	RET

#define ADD_SQUARED_DIFFERENCES(offset, sums) \
	VCVTPS2PD offset(SI)(BX*4), Y6 \
	VCVTPS2PD offset(DI)(BX*4), Y7 \
	VSUBPD    Y7, Y6, Y6 \
	VMULPD    Y6, Y6, Y6 \
	VADDPD    Y6, sums, sums

TEXT ·addSquaredDifferencesSIMD(SB), NOSPLIT, $0-64
	MOVQ a_base+0(FP), SI
	MOVQ a_len+8(FP), CX
	MOVQ b_base+24(FP), DI
	MOVQ sums+48(FP), DX
	SELECT_PREFIX
	MOVQ CX, done+56(FP)
	JZ   done
	VMOVUPD 0(DX), Y0
	VMOVUPD 32(DX), Y1

nextEight:
	ADD_SQUARED_DIFFERENCES(0, Y0)
	ADD_SQUARED_DIFFERENCES(16, Y1)
	ADDQ $8, BX
	CMPQ BX, CX
	JB   nextEight
	VMOVUPD Y0, 0(DX)
	VMOVUPD Y1, 32(DX)
	VZEROUPPER

done:
	RET

TEXT ·findLargestBitsSIMD(SB), NOSPLIT, $0-40
	MOVQ values_base+0(FP), SI
	MOVQ values_len+8(FP), CX
	MOVL $0, largestBits+24(FP)
	SELECT_PREFIX
	MOVQ CX, done+32(FP)
	JZ   done
	VPXOR    Y0, Y0, Y0
	VPCMPEQD Y2, Y2, Y2
	VPSRLD   $1, Y2, Y2

nextEight:
	VPAND   (SI)(BX*4), Y2, Y1
	VPMAXUD Y1, Y0, Y0
	ADDQ    $8, BX
	CMPQ    BX, CX
	JB      nextEight
	VEXTRACTI128 $1, Y0, X1
	VPMAXUD X1, X0, X0
	VPSHUFD $0x4e, X0, X1
	VPMAXUD X1, X0, X0
	VPSHUFD $0xb1, X0, X1
	VPMAXUD X1, X0, X0
	VMOVD   X0, AX
	MOVL    AX, largestBits+24(FP)
	VZEROUPPER

done:
	RET

// QUANTIZE_FOUR leaves four components plus 128 in result. Y4 is the multiplier, and Y5 is 128.5.
#define QUANTIZE_FOUR(offset, result) \
	VCVTPS2PD   offset(SI)(BX*4), Y2 \
	VMULPD      Y4, Y2, Y2 \
	VADDPD      Y5, Y2, Y2 \
	VCVTTPD2DQY Y2, result

TEXT ·quantizeSIMD(SB), NOSPLIT, $0-64
	MOVQ values_base+0(FP), SI
	MOVQ values_len+8(FP), CX
	MOVQ components_base+32(FP), DI
	SELECT_PREFIX
	MOVQ CX, done+56(FP)
	JZ   done
	VBROADCASTSD multiplier+24(FP), Y4
	MOVQ         $0x4060100000000000, AX
	VMOVQ        AX, X5
	VBROADCASTSD X5, Y5
	MOVQ         $0x8080808080808080, AX
	VMOVQ        AX, X6

nextEight:
	QUANTIZE_FOUR(0, X0)
	QUANTIZE_FOUR(16, X1)
	VPACKSSDW X1, X0, X0
	VPACKUSWB X0, X0, X0
	VPXOR     X6, X0, X0
	VMOVQ     X0, (DI)(BX*1)
	ADDQ      $8, BX
	CMPQ      BX, CX
	JB        nextEight
	VZEROUPPER

done:
	RET

TEXT ·unpackSIMD(SB), NOSPLIT, $0-104
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ packed_base+24(FP), SI
	MOVQ center_base+48(FP), R8
	MOVQ layout+72(FP), R9
	MOVQ width+80(FP), DX
	SELECT_PREFIX
	MOVQ CX, done+96(FP)
	JZ   done
	VMOVDQU      (R9), Y1
	VMOVDQU      32(R9), Y2
	VPBROADCASTD X2, Y3 // the first left shift is 32 - width
	VBROADCASTSS step+88(FP), Y4

nextEight:
	VBROADCASTI128 (SI), Y0
	VPSHUFB   Y1, Y0, Y0
	VPSLLVD   Y2, Y0, Y0
	VPSRAVD   Y3, Y0, Y0
	VCVTDQ2PS Y0, Y0
	VMULPS    Y4, Y0, Y0
	VADDPS    (R8)(BX*4), Y0, Y0
	VMOVUPS   Y0, (DI)(BX*4)
	ADDQ      DX, SI
	ADDQ      $8, BX
	CMPQ      BX, CX
	JB        nextEight
	VZEROUPPER

done:
	RET

// SCALE_FOUR takes the multiplier in Y4, and the extremes of float32 in X5 and X6.
#define SCALE_FOUR(offset) \
	VCVTPS2PD  offset(SI)(BX*4), Y0 \
	VMULPD     Y4, Y0, Y0 \
	VCVTPD2PSY Y0, X0 \
	VMINPS     X0, X5, X0 \
	VMAXPS     X0, X6, X0 \
	VMOVUPS    X0, offset(DI)(BX*4)

TEXT ·scaleSIMD(SB), NOSPLIT, $0-64
	MOVQ products_base+0(FP), DI
	MOVQ products_len+8(FP), CX
	MOVQ values_base+24(FP), SI
	SELECT_PREFIX
	MOVQ CX, done+56(FP)
	JZ   done
	VBROADCASTSD multiplier+48(FP), Y4
	MOVL         $0x7f7fffff, AX
	VMOVD        AX, X5
	VPBROADCASTD X5, X5
	MOVL         $0xff7fffff, AX
	VMOVD        AX, X6
	VPBROADCASTD X6, X6

nextEight:
	SCALE_FOUR(0)
	SCALE_FOUR(16)
	ADDQ $8, BX
	CMPQ BX, CX
	JB   nextEight
	VZEROUPPER

done:
	RET

TEXT ·multiplySIMD(SB), NOSPLIT, $0-56
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ factors_base+24(FP), SI
	SELECT_PREFIX
	MOVQ CX, done+48(FP)
	JZ   done

nextEight:
	VMOVUPS (DI)(BX*4), Y0
	VMULPS  (SI)(BX*4), Y0, Y0
	VMOVUPS Y0, (DI)(BX*4)
	ADDQ    $8, BX
	CMPQ    BX, CX
	JB      nextEight
	VZEROUPPER

done:
	RET
