#include "textflag.h"

// Registers of both kernels: SI query, DX its length, DI table, R10 stride, R8 slots, CX remaining slots,
// R9 sums, AX and R11 two rows, BX offset in the rows. Vectors 0 and 2 accumulate their products, and 1 and 3
// their squared norms.

// LOCATE_ROWS repeats the first row if there is no second.
#define LOCATE_ROWS \
	MOVL    (R8), AX \
	LEAQ    4(R8), R11 \
	CMPQ    CX, $1 \
	CMOVQEQ R8, R11 \
	MOVL    (R11), R11 \
	IMULQ   R10, AX \
	IMULQ   R10, R11 \
	ADDQ    DI, AX \
	ADDQ    DI, R11 \
	XORQ    BX, BX

// INTERLEAVE_SUMS leaves partial sums of the four accumulators in each group of four lanes of a.
#define INTERLEAVE_SUMS(a, b, c, d, low, high) \
	VPUNPCKLDQ  b, a, low \
	VPUNPCKHDQ  b, a, high \
	VPADDD      low, high, a \
	VPUNPCKLDQ  d, c, low \
	VPUNPCKHDQ  d, c, high \
	VPADDD      low, high, c \
	VPUNPCKLQDQ c, a, low \
	VPUNPCKHQDQ c, a, high \
	VPADDD      low, high, a

// STORE_SUMS stores the sum of the halves of Y0, and advances by two slots.
#define STORE_SUMS \
	VEXTRACTI128 $1, Y0, X4 \
	VPADDD       X4, X0, X0 \
	VMOVDQU      X0, (R9) \
	ADDQ         $8, R8 \
	ADDQ         $16, R9 \
	SUBQ         $2, CX

#define MULTIPLY_BLOCK(row, products, norms) \
	VMOVDQU64 (row)(BX*1), Z4 \
	VPABSB    Z4, Z5 \
	VPXORD    Z4, Z13, Z4 \
	VPDPBUSD  Z12, Z4, products \
	VPDPBUSD  Z5, Z5, norms

// As in multiplyCodesVNNI, each product starts at -128 times the sum of the query (Z14).
TEXT ·multiplyPrefixesVNNI(SB), NOSPLIT, $0-88
	MOVQ         query_base+0(FP), SI
	MOVQ         query_len+8(FP), DX
	MOVQ         table_base+24(FP), DI
	MOVQ         stride+48(FP), R10
	MOVQ         slots_base+56(FP), R8
	MOVQ         slots_len+64(FP), CX
	MOVQ         sums+80(FP), R9
	MOVL         $0x80808080, AX
	VPBROADCASTD AX, Z13
	VPXORD       Z0, Z0, Z0
	VPXORD       Z14, Z14, Z14
	XORQ         BX, BX

sumQuery:
	VPDPBUSD (SI)(BX*1), Z13, Z0
	ADDQ     $64, BX
	CMPQ     BX, DX
	JB       sumQuery
	VPSUBD   Z0, Z14, Z14

nextPair:
	LOCATE_ROWS
	VMOVDQA64 Z14, Z0
	VPXORD    Z1, Z1, Z1
	VMOVDQA64 Z14, Z2
	VPXORD    Z3, Z3, Z3

nextBlock:
	VMOVDQU64 (SI)(BX*1), Z12
	MULTIPLY_BLOCK(AX, Z0, Z1)
	MULTIPLY_BLOCK(R11, Z2, Z3)
	ADDQ      $64, BX
	CMPQ      BX, DX
	JB        nextBlock

	INTERLEAVE_SUMS(Z0, Z1, Z2, Z3, Z4, Z5)
	VEXTRACTI64X4 $1, Z0, Y4
	VPADDD        Y4, Y0, Y0
	STORE_SUMS
	JG            nextPair
	VZEROUPPER
	RET

// MULTIPLY_HALF moves the row's signs to the query in Y12. Y13 holds 16-bit ones.
#define MULTIPLY_HALF(row, products, norms) \
	VMOVDQU    (row)(BX*1), Y5 \
	VPSIGNB    Y5, Y12, Y4 \
	VPABSB     Y5, Y5 \
	VPMADDUBSW Y4, Y5, Y4 \
	VPMADDUBSW Y5, Y5, Y5 \
	VPMADDWD   Y13, Y4, Y4 \
	VPMADDWD   Y13, Y5, Y5 \
	VPADDD     Y4, products, products \
	VPADDD     Y5, norms, norms

TEXT ·multiplyPrefixesAVX2(SB), NOSPLIT, $0-88
	MOVQ     query_base+0(FP), SI
	MOVQ     query_len+8(FP), DX
	MOVQ     table_base+24(FP), DI
	MOVQ     stride+48(FP), R10
	MOVQ     slots_base+56(FP), R8
	MOVQ     slots_len+64(FP), CX
	MOVQ     sums+80(FP), R9
	VPCMPEQW Y13, Y13, Y13
	VPSRLW   $15, Y13, Y13

nextPair:
	LOCATE_ROWS
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	VPXOR Y2, Y2, Y2
	VPXOR Y3, Y3, Y3

nextHalf:
	VMOVDQU (SI)(BX*1), Y12
	MULTIPLY_HALF(AX, Y0, Y1)
	MULTIPLY_HALF(R11, Y2, Y3)
	ADDQ    $32, BX
	CMPQ    BX, DX
	JB      nextHalf

	INTERLEAVE_SUMS(Y0, Y1, Y2, Y3, Y4, Y5)
	STORE_SUMS
	JG nextPair
	VZEROUPPER
	RET
