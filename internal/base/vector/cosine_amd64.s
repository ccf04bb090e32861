#include "textflag.h"
#include "cosine_amd64.h"

// The query is in Y12 and Y13, Y14 holds 16-bit ones, and X10 holds float ones.

// MULTIPLY_HALF leaves the lanes of half a row's product with the query in products,
// and those of its squared norm in norms.
#define MULTIPLY_HALF(offset, query, products, norms) \
	VMOVDQU    offset(AX), norms \
	VPSIGNB    norms, query, products \
	VPABSB     norms, norms \
	VPMADDUBSW products, norms, products \
	VPMADDUBSW norms, norms, norms \
	VPMADDWD   Y14, products, products \
	VPMADDWD   Y14, norms, norms

// MULTIPLY_CODE leaves in sums the lanes of the product of the code at AX with the
// query (even lanes), and of its squared norm (odd lanes).
#define MULTIPLY_CODE(sums) \
	MULTIPLY_HALF(0, Y12, Y4, Y5) \
	MULTIPLY_HALF(32, Y13, Y6, Y7) \
	VPADDD     Y6, Y4, Y4 \
	VPADDD     Y7, Y5, Y5 \
	VPUNPCKLDQ Y5, Y4, Y6 \
	VPUNPCKHDQ Y5, Y4, Y7 \
	VPADDD     Y6, Y7, sums

// MULTIPLY_ROW repeats the last slot, whose address is in R10, if offset is past it.
#define MULTIPLY_ROW(offset, sums) \
	LEAQ    offset(R8), AX \
	CMPQ    AX, R10 \
	CMOVQHI R10, AX \
	MOVL    (AX), AX \
	SHLQ    $6, AX \
	ADDQ    DI, AX \
	MULTIPLY_CODE(sums)

// FOLD_PAIR sums two results of MULTIPLY_CODE into the four lanes of low.
#define FOLD_PAIR(first, second, low) \
	VPUNPCKLQDQ  second, first, Y4 \
	VPUNPCKHQDQ  second, first, Y5 \
	VPADDD       Y4, Y5, first \
	VEXTRACTI128 $1, first, X4 \
	VPADDD       X4, low, low

TEXT ·computeCosinesAVX2(SB), NOSPLIT, $0-80
	MOVQ         query+0(FP), SI
	MOVQ         table_base+8(FP), DI
	MOVQ         slots_base+32(FP), R8
	MOVQ         slots_len+40(FP), CX
	MOVQ         distances_base+56(FP), R9
	TESTQ        CX, CX
	JZ           done
	LEAQ         -4(R8)(CX*4), R10
	VMOVDQU      (SI), Y12
	VMOVDQU      32(SI), Y13
	VPCMPEQW     Y14, Y14, Y14
	VPSRLW       $15, Y14, Y14
	MOVL         $0x3f800000, AX
	VMOVD        AX, X10
	VPBROADCASTD X10, X10
	VPXOR        X9, X9, X9

	// X11 is the scale of the query, in every lane.
	MOVQ    SI, AX
	MULTIPLY_CODE(Y11)
	FOLD_PAIR(Y11, Y11, X11)
	COMPUTE_SCALES(X11)

nextFour:
	MULTIPLY_ROW(0, Y0)
	MULTIPLY_ROW(4, Y1)
	MULTIPLY_ROW(8, Y2)
	MULTIPLY_ROW(12, Y3)
	FOLD_PAIR(Y0, Y1, X0)
	FOLD_PAIR(Y2, Y3, X2)
	COMPUTE_DISTANCES
	CMPQ    CX, $4
	JLE     storeLast
	VMOVUPS X4, (R9)
	ADDQ    $16, R8
	ADDQ    $16, R9
	SUBQ    $4, CX
	JMP     nextFour

storeLast:
	STORE_LAST_LANES
	VZEROUPPER

done:
	RET
