#include "textflag.h"

// A row is read in ascending order by loads of 16 bytes, which are atomic if they are aligned.
// Registers: SI row, DI targets, AX the result's complement, Y13 field mask, Y14 zeros, Y15 ones.

// A lane takes four fields from two adjacent words: the bytes around each field, and then a shift.
// The pattern repeats after three lanes.
#define DEFINE_LANE(offset, lowBytes, highBytes, lowShifts, highShifts) \
	DATA narrowBytes<>+(offset)(SB)/8, $lowBytes \
	DATA narrowBytes<>+(offset+8)(SB)/8, $highBytes \
	DATA narrowShifts<>+(offset)(SB)/8, $lowShifts \
	DATA narrowShifts<>+(offset+8)(SB)/8, $highShifts

#define DEFINE_LANES(offset) \
	DEFINE_LANE(offset, 0x0504030203020100, 0x0b0a090807060504, 0x0000000500000000, 0x000000000000000a) \
	DEFINE_LANE(offset+16, 0x0706050405040302, 0x0d0c0b0a0b0a0908, 0x0000000a00000005, 0x0000000500000000) \
	DEFINE_LANE(offset+32, 0x0b0a090807060504, 0x0f0e0d0c0d0c0b0a, 0x000000000000000a, 0x0000000a00000005)

DEFINE_LANES(0)
DEFINE_LANES(48)
GLOBL narrowBytes<>(SB), RODATA|NOPTR, $96
GLOBL narrowShifts<>(SB), RODATA|NOPTR, $96

// STORE_TARGETS stores the eight fields of a vector minus 1, and marks the empty ones in AX.
#define STORE_TARGETS(index, fields) \
	VPCMPEQD  Y14, fields, Y12 \
	VMOVMSKPS Y12, BX \
	SHLL      $(8*index), BX \
	ORL       BX, AX \
	VPADDD    Y15, fields, fields \
	VMOVDQU   fields, (32*index)(DI)

#define DECODE_NARROW(index, words) \
	VPSHUFB narrowBytes<>+(32*index)(SB), words, words \
	VPSRLVD narrowShifts<>+(32*index)(SB), words, words \
	VPAND   Y13, words, words \
	STORE_TARGETS(index, words)

TEXT ·decodeNarrowRowAVX2(SB), NOSPLIT, $0-20
	MOVQ        row+0(FP), SI
	MOVQ        targets+8(FP), DI
	MOVL        $0xff000000, AX
	VPXOR       Y14, Y14, Y14
	VPCMPEQD    Y15, Y15, Y15
	VPSRLD      $11, Y15, Y13
	VMOVDQU     (SI), X0
	VMOVDQU     16(SI), X1
	VMOVDQU     32(SI), X2
	VMOVDQU     48(SI), X3
	VPALIGNR    $8, X0, X1, X4
	VPALIGNR    $8, X2, X3, X5
	VINSERTI128 $1, X4, Y0, Y0
	VINSERTI128 $1, X2, Y1, Y1
	VINSERTI128 $1, X3, Y5, Y2
	DECODE_NARROW(0, Y0)
	DECODE_NARROW(1, Y1)
	DECODE_NARROW(2, Y2)
	NOTL        AX
	MOVL        AX, usedFields+16(FP)
	VZEROUPPER
	RET

// DECODE_WIDE moves the second field of each word to its high half.
#define DECODE_WIDE(index) \
	VMOVDQU     (32*index)(SI), X0 \
	VINSERTI128 $1, (32*index+16)(SI), Y0, Y0 \
	VPSLLQ      $1, Y0, Y1 \
	VPBLENDD    $0xaa, Y1, Y0, Y0 \
	VPAND       Y13, Y0, Y0 \
	STORE_TARGETS(index, Y0)

TEXT ·decodeWideRowAVX2(SB), NOSPLIT, $0-20
	MOVQ     row+0(FP), SI
	MOVQ     targets+8(FP), DI
	XORL     AX, AX
	VPXOR    Y14, Y14, Y14
	VPCMPEQD Y15, Y15, Y15
	VPSRLD   $1, Y15, Y13
	DECODE_WIDE(0)
	DECODE_WIDE(1)
	DECODE_WIDE(2)
	DECODE_WIDE(3)
	NOTL     AX
	MOVL     AX, usedFields+16(FP)
	VZEROUPPER
	RET
