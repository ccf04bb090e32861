// The macros that the AVX2 and the AVX-512 kernels share.

#include "textflag.h"

// LOAD_OPERANDS loads two slices of one length, of which the first may be written, to DI and SI, and the length to CX.
#define LOAD_OPERANDS(first, length, second) \
	MOVQ first, DI \
	MOVQ length, CX \
	MOVQ second, SI

// LOAD_CANDIDATES loads the first argument of a lookup to R8 and count, and its last one to R9.
#define LOAD_CANDIDATES(count, output) \
	MOVQ candidates_base+0(FP), R8 \
	MOVQ candidates_len+8(FP), count \
	MOVQ output, R9

// LOAD_POSTINGS loads the slices of selectPostings: the list to SI, DI and CX, and the results to R8 and R9.
// It clears their count in R10.
#define LOAD_POSTINGS \
	MOVQ documents_base+0(FP), SI \
	MOVQ impacts_base+24(FP), DI \
	MOVQ impacts_len+32(FP), CX \
	MOVQ candidates_base+64(FP), R8 \
	MOVQ scores_base+88(FP), R9 \
	XORL R10, R10

// LOAD_SCORES loads the slices of addImpacts to R8, CX, R9 and SI. It clears the index that it writes in R10, and the
// one that it reads in R11.
#define LOAD_SCORES \
	LOAD_CANDIDATES(CX, scores_base+24(FP)) \
	MOVQ impacts_base+48(FP), SI \
	XORL R10, R10 \
	XORL R11, R11

// LIMIT_MASK clears the bits of mask beyond the CX remaining lanes, if those are fewer than laneCount.
#define LIMIT_MASK(laneCount, mask) \
	CMPQ CX, $laneCount \
	JGE  2(PC) \
	BZHIQ CX, mask, mask

// REPEAT_WORDS advances SI and DI by wordCount words, and jumps to label while CX has more.
#define REPEAT_WORDS(wordCount, label) \
	ADDQ $(8*wordCount), SI \
	ADDQ $(8*wordCount), DI \
	SUBQ $wordCount, CX \
	JG   label

// SUM_LANES leaves the sum of the four words of Y1 in AX.
#define SUM_LANES \
	VEXTRACTI128 $1, Y1, X0 \
	VPADDQ X0, X1, X1 \
	VPEXTRQ $1, X1, AX \
	VMOVQ X1, BX \
	ADDQ BX, AX

// JOIN_LOW_BYTES is joinLowBytes for registers of laneCount documents, which move loads and stores.
#define JOIN_LOW_BYTES(laneCount, move, indexes, step, documents, lowBytes) \
	move ·laneIndexes(SB), indexes \
	MOVL $laneCount, AX \
	VMOVD AX, X1 \
	VPBROADCASTW X1, step \
	XORL AX, AX \
loop: \
	move (DI)(AX*2), documents \
	VPSUBW indexes, documents, documents \
	VPSLLW $8, documents, documents \
	VPMOVZXBW (SI)(AX*1), lowBytes \
	VPADDW lowBytes, documents, documents \
	move documents, (DI)(AX*2) \
	VPADDW step, indexes, indexes \
	ADDQ $laneCount, AX \
	CMPQ AX, CX \
	JL   loop \
	VZEROUPPER
