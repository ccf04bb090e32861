#include "textflag.h"

// Registers of all kernels: DI the next part of words, CX the remaining parts (at
// least 1), SI codes. AVX2 compares only signed numbers, so the range kernels flip
// the sign bit on both sides: Y0 is that bit minus first, and Y1 is span with it flipped.

// TEST_32 sets the elements of result whose code is outside the range.
#define TEST_32(offset, result) \
	VPADDD   offset(SI), Y0, result \
	VPCMPGTD Y1, result, result

#define TEST_64(offset, result) \
	VPADDQ    offset(SI), Y0, Y2 \
	VPCMPGTQ  Y1, Y2, Y2 \
	VMOVMSKPD Y2, result

// packOrder undoes the interleaving of two lane-wise packs.
DATA packOrder<>+0(SB)/8, $0x0703060205010400
GLOBL packOrder<>(SB), RODATA|NOPTR, $8

TEXT ·markRange32AVX2(SB), NOSPLIT, $0-40
	MOVQ         words_base+0(FP), DI
	MOVQ         words_len+8(FP), CX
	SHLQ         $1, CX
	MOVQ         codes+24(FP), SI
	MOVL         first+32(FP), AX
	NEGL         AX
	BTCL         $31, AX
	VMOVD        AX, X0
	VPBROADCASTD X0, Y0
	MOVL         span+36(FP), AX
	BTCL         $31, AX
	VMOVD        AX, X1
	VPBROADCASTD X1, Y1
	VPMOVZXBD    packOrder<>(SB), Y6

next32Rows:
	TEST_32(0, Y2)
	TEST_32(32, Y3)
	TEST_32(64, Y4)
	TEST_32(96, Y5)
	VPACKSSDW Y3, Y2, Y2
	VPACKSSDW Y5, Y4, Y4
	VPACKSSWB Y4, Y2, Y2
	VPERMD    Y2, Y6, Y2
	VPMOVMSKB Y2, AX
	NOTL      AX
	ORL       AX, (DI)
	ADDQ      $4, DI
	ADDQ      $128, SI
	DECQ      CX
	JNZ       next32Rows
	VZEROUPPER
	RET

TEXT ·markRange64AVX2(SB), NOSPLIT, $0-48
	MOVQ         words_base+0(FP), DI
	MOVQ         words_len+8(FP), CX
	SHLQ         $3, CX
	MOVQ         codes+24(FP), SI
	MOVQ         first+32(FP), AX
	NEGQ         AX
	BTCQ         $63, AX
	VMOVQ        AX, X0
	VPBROADCASTQ X0, Y0
	MOVQ         span+40(FP), AX
	BTCQ         $63, AX
	VMOVQ        AX, X1
	VPBROADCASTQ X1, Y1

next8Rows:
	TEST_64(0, AX)
	TEST_64(32, BX)
	SHLL $4, BX
	ORL  BX, AX
	NOTL AX
	ORB  AX, (DI)
	INCQ DI
	ADDQ $64, SI
	DECQ CX
	JNZ  next8Rows
	VZEROUPPER
	RET

// DX is members, Y0 lastBit and Y1 31.
TEXT ·markMembersAVX2(SB), NOSPLIT, $0-44
	MOVQ         words_base+0(FP), DI
	MOVQ         words_len+8(FP), CX
	SHLQ         $3, CX
	MOVQ         codes+24(FP), SI
	MOVQ         members+32(FP), DX
	MOVL         lastBit+40(FP), AX
	VMOVD        AX, X0
	VPBROADCASTD X0, Y0
	VPCMPEQD     Y1, Y1, Y1
	VPSRLD       $27, Y1, Y1

next8Rows:
	VPMINUD    (SI), Y0, Y2
	VPSRLD     $5, Y2, Y3
	VPCMPEQD   Y4, Y4, Y4
	VPXOR      Y5, Y5, Y5
	VPGATHERDD Y4, (DX)(Y3*4), Y5

	// A shift by 31 - code%32 moves the code's bit into the sign.
	VPANDN    Y1, Y2, Y2
	VPSLLVD   Y2, Y5, Y5
	VMOVMSKPS Y5, AX
	ORB       AX, (DI)
	INCQ      DI
	ADDQ      $32, SI
	DECQ      CX
	JNZ       next8Rows
	VZEROUPPER
	RET

// LIST_BYTE stores eight numbers at DI, of which the first are the set bits of a byte, and advances past those.
#define LIST_BYTE(offset) \
	MOVBLZX   offset(SI), AX \
	VPMOVZXBD (BX)(AX*8), Y3 \
	VPADDD    Y0, Y3, Y3 \
	VMOVDQU   Y3, (DI)(DX*4) \
	POPCNTL   AX, AX \
	ADDQ      AX, DX \
	VPADDD    Y1, Y0, Y0

// Registers: DI rows, DX their count, SI words, CX remaining words, Y0 the next byte's first row, Y1 8, Y2 64.
TEXT ·listSetBitsAVX2(SB), NOSPLIT, $0-48
	MOVQ         rows+0(FP), DI
	MOVQ         words_base+8(FP), SI
	MOVQ         words_len+16(FP), CX
	MOVL         start+32(FP), AX
	VMOVD        AX, X0
	VPBROADCASTD X0, Y0
	MOVL         $8, AX
	VMOVD        AX, X1
	VPBROADCASTD X1, Y1
	VPSLLD       $3, Y1, Y2
	LEAQ         ·setBitsOfBytes(SB), BX
	XORQ         DX, DX

nextWord:
	CMPQ (SI), $0
	JNE  listWord
	VPADDD Y2, Y0, Y0
	JMP  endOfWord

listWord:
	LIST_BYTE(0)
	LIST_BYTE(1)
	LIST_BYTE(2)
	LIST_BYTE(3)
	LIST_BYTE(4)
	LIST_BYTE(5)
	LIST_BYTE(6)
	LIST_BYTE(7)

endOfWord:
	ADDQ $8, SI
	DECQ CX
	JNZ  nextWord
	MOVQ DX, count+40(FP)
	VZEROUPPER
	RET
