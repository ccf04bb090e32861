#include "textflag.h"

// Registers of both kernels: DI words, CX remaining words (at least 1), SI codes,
// Z0 the negation of first, Z1 span. Comparison 2 is unsigned less-or-equal.

#define TEST_32(offset, mask) \
	VPADDD  offset(SI), Z0, Z2 \
	VPCMPUD $2, Z1, Z2, mask

// TEST_64 tests the 16 codes from offset on.
#define TEST_64(offset, mask) \
	VPADDQ   offset(SI), Z0, Z2 \
	VPADDQ   (offset+64)(SI), Z0, Z3 \
	VPCMPUQ  $2, Z1, Z2, K5 \
	VPCMPUQ  $2, Z1, Z3, K6 \
	KUNPCKBW K5, K6, mask

// MERGE_WORD adds the 16-bit masks K1 to K4 to the word at DI, and advances DI.
#define MERGE_WORD \
	KUNPCKWD K1, K2, K1 \
	KUNPCKWD K3, K4, K3 \
	KUNPCKDQ K1, K3, K1 \
	KMOVQ    K1, AX \
	ORQ      AX, (DI) \
	ADDQ     $8, DI

TEXT ·markRange32AVX512(SB), NOSPLIT, $0-40
	MOVQ         words_base+0(FP), DI
	MOVQ         words_len+8(FP), CX
	MOVQ         codes+24(FP), SI
	MOVL         first+32(FP), AX
	NEGL         AX
	VPBROADCASTD AX, Z0
	MOVL         span+36(FP), AX
	VPBROADCASTD AX, Z1

nextWord:
	TEST_32(0, K1)
	TEST_32(64, K2)
	TEST_32(128, K3)
	TEST_32(192, K4)
	MERGE_WORD
	ADDQ $256, SI
	DECQ CX
	JNZ  nextWord
	VZEROUPPER
	RET

TEXT ·markRange64AVX512(SB), NOSPLIT, $0-48
	MOVQ         words_base+0(FP), DI
	MOVQ         words_len+8(FP), CX
	MOVQ         codes+24(FP), SI
	MOVQ         first+32(FP), AX
	NEGQ         AX
	VPBROADCASTQ AX, Z0
	MOVQ         span+40(FP), AX
	VPBROADCASTQ AX, Z1

nextWord:
	TEST_64(0, K1)
	TEST_64(128, K2)
	TEST_64(256, K3)
	TEST_64(384, K4)
	MERGE_WORD
	ADDQ $512, SI
	DECQ CX
	JNZ  nextWord
	VZEROUPPER
	RET
