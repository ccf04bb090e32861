#include "textflag.h"

// The 64 items are in Z0-Z7, the candidate is in Z8, and Z13 is zero.

// COMPARE keeps in Z9 the smallest XOR of an item and the candidate.
#define COMPARE(items) \
	VPXORQ  items, Z8, Z10 \
	VPMINUQ Z10, Z9, Z9

// INSERT computes items[i] = min(items[i], max(items[i-1], candidate)).
#define INSERT(items, previous) \
	VALIGNQ $7, previous, items, Z10 \
	VPMAXUQ Z8, Z10, Z10 \
	VPMINUQ Z10, items, items

// STORE writes eight items and shifts their bits into the mask in BX.
#define STORE(items, offset) \
	VMOVDQU64 items, offset(DI) \
	VPTESTNMQ Z12, items, K1 \
	KMOVW     K1, AX \
	SHLQ      $8, BX \
	ORQ       AX, BX

TEXT ·mergeCandidatesAVX512(SB), NOSPLIT, $0-48
	MOVQ items+0(FP), DI
	MOVQ candidates_base+8(FP), SI
	MOVQ candidates_len+16(FP), CX
	VMOVDQU64 0(DI), Z0
	VMOVDQU64 64(DI), Z1
	VMOVDQU64 128(DI), Z2
	VMOVDQU64 192(DI), Z3
	VMOVDQU64 256(DI), Z4
	VMOVDQU64 320(DI), Z5
	VMOVDQU64 384(DI), Z6
	VMOVDQU64 448(DI), Z7
	MOVQ $1, AX
	VPBROADCASTQ AX, Z12
	VPXORQ Z13, Z13, Z13
	XORQ DX, DX

nextCandidate:
	DECQ CX
	JS   done
	VPBROADCASTQ (SI)(CX*8), Z8
	VPXORQ Z0, Z8, Z9
	COMPARE(Z1)
	COMPARE(Z2)
	COMPARE(Z3)
	COMPARE(Z4)
	COMPARE(Z5)
	COMPARE(Z6)
	COMPARE(Z7)

	// Skip a candidate that differs from an item in at most the expanded flag.
	VPCMPUQ  $2, Z12, Z9, K1
	KORTESTW K1, K1
	JNZ      nextCandidate
	INSERT(Z7, Z6)
	INSERT(Z6, Z5)
	INSERT(Z5, Z4)
	INSERT(Z4, Z3)
	INSERT(Z3, Z2)
	INSERT(Z2, Z1)
	INSERT(Z1, Z0)
	INSERT(Z0, Z13)
	INCQ DX
	JMP  nextCandidate

done:
	XORQ BX, BX
	STORE(Z7, 448)
	STORE(Z6, 384)
	STORE(Z5, 320)
	STORE(Z4, 256)
	STORE(Z3, 192)
	STORE(Z2, 128)
	STORE(Z1, 64)
	STORE(Z0, 0)
	MOVQ DX, insertedCount+32(FP)
	MOVQ BX, unexpanded+40(FP)
	VZEROUPPER
	RET
