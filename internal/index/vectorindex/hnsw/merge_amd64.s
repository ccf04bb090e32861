#include "textflag.h"

// AVX2 compares only signed integers, so the sign bits of both operands are flipped.
// Y8 is the candidate, Y9 is the same with that flip, Y10 holds sign bits, and Y11
// holds expandedFlag.
TEXT ·mergeCandidatesAVX2(SB), NOSPLIT, $0-64
	MOVQ     items_base+0(FP), DI
	MOVQ     items_len+8(FP), R8
	MOVQ     candidates_base+24(FP), SI
	MOVQ     candidates_len+32(FP), CX
	LEAQ     (DI)(R8*8), R8
	VPCMPEQQ Y10, Y10, Y10
	VPSRLQ   $63, Y10, Y11
	VPSLLQ   $63, Y10, Y10
	XORQ     DX, DX

nextCandidate:
	DECQ         CX
	JS           countUnexpanded
	VPBROADCASTQ (SI)(CX*8), Y8

	// Skip a candidate that differs from an item in at most the expanded flag.
	VPXOR Y1, Y1, Y1
	MOVQ  DI, AX

compare:
	VPANDN   (AX), Y11, Y0
	VPCMPEQQ Y8, Y0, Y0
	VPOR     Y0, Y1, Y1
	ADDQ     $32, AX
	CMPQ     AX, R8
	JB       compare
	VPTEST   Y1, Y1
	JNZ      nextCandidate

	// This computes items[i] = min(items[i], max(items[i-1], candidate)). Y2 is
	// max(items, candidate) of the previous four, rotated by one lane.
	VPXOR   Y10, Y8, Y9
	VMOVDQA Y8, Y2
	MOVQ    DI, AX

insert:
	VMOVDQU   (AX), Y0
	VPXOR     Y10, Y0, Y1
	VPCMPGTQ  Y9, Y1, Y1
	VBLENDVPD Y1, Y0, Y8, Y3
	VPERMQ    $0x93, Y3, Y3
	VPBLENDD  $0x03, Y2, Y3, Y4
	VBLENDVPD Y1, Y4, Y0, Y0
	VMOVDQU   Y0, (AX)
	VMOVDQA   Y3, Y2
	ADDQ      $32, AX
	CMPQ      AX, R8
	JB        insert
	INCQ      DX
	JMP       nextCandidate

countUnexpanded:
	XORQ BX, BX

shiftFlags:
	SUBQ      $32, R8
	VMOVDQU   (R8), Y0
	VPSLLQ    $63, Y0, Y0
	VMOVMSKPD Y0, AX
	XORL      $15, AX
	SHLQ      $4, BX
	ORQ       AX, BX
	CMPQ      R8, DI
	JA        shiftFlags
	MOVQ      DX, insertedCount+48(FP)
	MOVQ      BX, unexpanded+56(FP)
	VZEROUPPER
	RET
