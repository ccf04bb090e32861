#include "textflag.h"
#include "cosine_amd64.h"

// Registers of both kernels: SI query, DX row length, DI table, R8 slots,
// CX remaining slots, R9 products, AX row, BX offset in the row.

// SELECT_LANES sets in K1 and AX one bit for each of the next slots, up to count.
#define SELECT_LANES(count) \
	MOVL    $count, BX \
	CMPQ    CX, BX \
	CMOVQLT CX, BX \
	XORL    AX, AX \
	BTSL    BX, AX \
	DECL    AX \
	KMOVW   AX, K1

// INTERLEAVE_SUMS leaves partial sums of first in its even lanes, and of second in its odd lanes.
#define INTERLEAVE_SUMS(first, second) \
	VPUNPCKLDQ second, first, Z4 \
	VPUNPCKHDQ second, first, Z5 \
	VPADDD     Z4, Z5, first

// FOLD_PAIR sums two results of INTERLEAVE_SUMS into the four lanes of low.
#define FOLD_PAIR(first, second, middle, low) \
	VPUNPCKLQDQ   second, first, Z4 \
	VPUNPCKHQDQ   second, first, Z5 \
	VPADDD        Z4, Z5, first \
	VEXTRACTI64X4 $1, first, Y4 \
	VPADDD        Y4, middle, middle \
	VEXTRACTI128  $1, middle, X4 \
	VPADDD        X4, low, low

// LOAD_SLOT loads a slot, or the last one, whose address is in R10, if offset is past it.
#define LOAD_SLOT(offset, slot) \
	LEAQ    offset(R8), slot \
	CMPQ    slot, R10 \
	CMOVQHI R10, slot \
	MOVL    (slot), slot

#define LOCATE_ROW(offset, row) \
	LOAD_SLOT(offset, row) \
	IMULQ DX, row \
	ADDQ  DI, row

// Both kernels read four rows at a time, so that their cache misses overlap, and prefetch
// the next four. X10 and X11 hold R9 and CX while those point to such rows.
#define LOCATE_EIGHT_ROWS \
	LOCATE_ROW(0, AX) \
	LOCATE_ROW(4, R11) \
	LOCATE_ROW(8, R12) \
	LOCATE_ROW(12, R13) \
	VMOVQ R9, X10 \
	VMOVQ CX, X11 \
	LOCATE_ROW(16, R14) \
	LOCATE_ROW(20, R15) \
	LOCATE_ROW(24, R9) \
	LOCATE_ROW(28, CX) \
	XORQ  BX, BX

#define PREFETCH_BLOCKS \
	PREFETCHT0 (R14)(BX*1) \
	PREFETCHT0 (R15)(BX*1) \
	PREFETCHT0 (R9)(BX*1) \
	PREFETCHT0 (CX)(BX*1)

#define MULTIPLY_BLOCK(row, sums) \
	VPXORD   (row)(BX*1), Z13, Z4 \
	VPDPBUSD Z12, Z4, sums

// VPDPBUSD multiplies unsigned by signed bytes. The kernel adds 128 to each
// table byte, and starts each sum at -128 times the sum of the query (Z14).
TEXT ·multiplyCodesVNNI(SB), NOSPLIT, $0-96
	MOVQ  query_base+0(FP), SI
	MOVQ  query_len+8(FP), DX
	MOVQ  table_base+24(FP), DI
	MOVQ  slots_base+48(FP), R8
	MOVQ  slots_len+56(FP), CX
	MOVQ  products_base+72(FP), R9
	TESTQ CX, CX
	JZ    done
	LEAQ  -4(R8)(CX*4), R10
	MOVL  $0x80808080, AX
	VPBROADCASTD AX, Z13
	VPXORD Z0, Z0, Z0
	VPXORD Z14, Z14, Z14
	XORQ   BX, BX

sumQuery:
	VPDPBUSD (SI)(BX*1), Z13, Z0
	ADDQ     $64, BX
	CMPQ     BX, DX
	JB       sumQuery
	VPSUBD   Z0, Z14, Z14

nextFour:
	LOCATE_EIGHT_ROWS
	VMOVDQA64 Z14, Z0
	VMOVDQA64 Z14, Z1
	VMOVDQA64 Z14, Z2
	VMOVDQA64 Z14, Z3

nextBlock:
	VMOVDQU64 (SI)(BX*1), Z12
	PREFETCH_BLOCKS
	MULTIPLY_BLOCK(AX, Z0)
	MULTIPLY_BLOCK(R11, Z1)
	MULTIPLY_BLOCK(R12, Z2)
	MULTIPLY_BLOCK(R13, Z3)
	ADDQ $64, BX
	CMPQ BX, DX
	JB   nextBlock

	VMOVQ X10, R9
	VMOVQ X11, CX
	INTERLEAVE_SUMS(Z0, Z1)
	INTERLEAVE_SUMS(Z2, Z3)
	FOLD_PAIR(Z0, Z2, Y0, X0)
	SELECT_LANES(4)
	VMOVUPS X0, K1, (R9)
	ADDQ    $16, R8
	ADDQ    $16, R9
	SUBQ    $4, CX
	JG      nextFour
	VZEROUPPER

done:
	RET

// MULTIPLY_HALF adds 32 products to sums. Y12 holds the query, and Y14 its magnitudes. Moving its signs to
// the row keeps each pair of products below 2*127*127, so VPMADDUBSW cannot saturate.
#define MULTIPLY_HALF(offset, row, sums) \
	VMOVDQU    offset(row)(BX*1), Y4 \
	VPSIGNB    Y12, Y4, Y4 \
	VPMADDUBSW Y4, Y14, Y4 \
	VPMADDWD   Y13, Y4, Y4 \
	VPADDD     Y4, sums, sums

#define MULTIPLY_HALVES(offset) \
	VMOVDQU offset(SI)(BX*1), Y12 \
	VPABSB  Y12, Y14 \
	MULTIPLY_HALF(offset, AX, Y0) \
	MULTIPLY_HALF(offset, R11, Y1) \
	MULTIPLY_HALF(offset, R12, Y2) \
	MULTIPLY_HALF(offset, R13, Y3)

TEXT ·multiplyCodesAVX2(SB), NOSPLIT, $0-96
	MOVQ     query_base+0(FP), SI
	MOVQ     query_len+8(FP), DX
	MOVQ     table_base+24(FP), DI
	MOVQ     slots_base+48(FP), R8
	MOVQ     slots_len+56(FP), CX
	MOVQ     products_base+72(FP), R9
	TESTQ    CX, CX
	JZ       done
	LEAQ     -4(R8)(CX*4), R10
	VPCMPEQW Y13, Y13, Y13
	VPSRLW   $15, Y13, Y13

nextFour:
	LOCATE_EIGHT_ROWS
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	VPXOR Y2, Y2, Y2
	VPXOR Y3, Y3, Y3

nextBlock:
	PREFETCH_BLOCKS
	MULTIPLY_HALVES(0)
	MULTIPLY_HALVES(32)
	ADDQ $64, BX
	CMPQ BX, DX
	JB   nextBlock

	VMOVQ        X10, R9
	VMOVQ        X11, CX
	VPHADDD      Y1, Y0, Y0
	VPHADDD      Y3, Y2, Y2
	VPHADDD      Y2, Y0, Y0
	VEXTRACTI128 $1, Y0, X4
	VPADDD       X0, X4, X4
	CMPQ         CX, $4
	JLE          storeLast
	VMOVDQU      X4, (R9)
	ADDQ         $16, R8
	ADDQ         $16, R9
	SUBQ         $4, CX
	JMP          nextFour

storeLast:
	STORE_LAST_LANES
	VZEROUPPER

done:
	RET

TEXT ·prefetchRows(SB), NOSPLIT, $0-48
	MOVQ  table+0(FP), DI
	MOVQ  rowBytes+8(FP), DX
	MOVQ  prefixBytes+16(FP), SI
	MOVQ  rows_base+24(FP), R8
	MOVQ  rows_len+32(FP), CX
	TESTQ CX, CX
	JZ    done

nextRow:
	MOVL  (R8), AX
	IMULQ DX, AX
	ADDQ  DI, AX
	XORQ  BX, BX

nextLine:
	PREFETCHT0 (AX)(BX*1)
	ADDQ $64, BX
	CMPQ BX, SI
	JB   nextLine
	ADDQ $4, R8
	DECQ CX
	JNZ  nextRow

done:
	RET

// MULTIPLY_ROW leaves in sums the lanes of a row's product with the query
// (even lanes) and of its squared norm (odd lanes).
#define MULTIPLY_ROW(offset, sums) \
	LOAD_SLOT(offset, AX) \
	SHLQ       $6, AX \
	VMOVDQU64  (DI)(AX*1), Z4 \
	VPABSB     Z4, Z5 \
	VPXORD     Z4, Z13, Z4 \
	VMOVDQA64  Z14, sums \
	VPXORD     Z7, Z7, Z7 \
	VPDPBUSD   Z12, Z4, sums \
	VPDPBUSD   Z5, Z5, Z7 \
	INTERLEAVE_SUMS(sums, Z7)

TEXT ·computeCosinesVNNI(SB), NOSPLIT, $0-80
	MOVQ         query+0(FP), SI
	MOVQ         table_base+8(FP), DI
	MOVQ         slots_base+32(FP), R8
	MOVQ         slots_len+40(FP), CX
	MOVQ         distances_base+56(FP), R9
	TESTQ        CX, CX
	JZ           done
	LEAQ         -4(R8)(CX*4), R10
	MOVL         $0x80808080, AX
	VPBROADCASTD AX, Z13
	MOVL         $0x3f800000, AX
	VPBROADCASTD AX, X10
	VMOVDQU64    (SI), Z12
	VPXORD       Z9, Z9, Z9
	VPXORD       Z14, Z14, Z14
	VPDPBUSD     Z12, Z13, Z14
	VPSUBD       Z14, Z9, Z14

	// X11 is the scale of the query, in every lane.
	VPABSB   Z12, Z4
	VPXORD   Z0, Z0, Z0
	VPDPBUSD Z4, Z4, Z0
	FOLD_PAIR(Z0, Z0, Y0, X0)
	VPHADDD  X0, X0, X11
	COMPUTE_SCALES(X11)

nextFour:
	MULTIPLY_ROW(0, Z0)
	MULTIPLY_ROW(4, Z1)
	MULTIPLY_ROW(8, Z2)
	MULTIPLY_ROW(12, Z3)
	FOLD_PAIR(Z0, Z1, Y0, X0)
	FOLD_PAIR(Z2, Z3, Y2, X2)
	COMPUTE_DISTANCES

	SELECT_LANES(4)
	VMOVUPS X4, K1, (R9)
	ADDQ    $16, R8
	ADDQ    $16, R9
	SUBQ    $4, CX
	JG      nextFour
	VZEROUPPER

done:
	RET

TEXT ·finishEuclideanAVX512(SB), NOSPLIT, $0-104
	MOVQ  scales_base+8(FP), SI
	MOVQ  squaredNorms_base+32(FP), DI
	MOVQ  slots_base+56(FP), R8
	MOVQ  slots_len+64(FP), CX
	MOVQ  distances_base+80(FP), R9
	TESTQ CX, CX
	JZ    done

	// Z10 is a*a*squaredNorm and Z11 is 2*a, where a is the query's scale.
	MOVL         scale+0(FP), AX
	VPBROADCASTD AX, Y11
	VCVTPS2PD    Y11, Z11
	MOVL         squaredNorm+4(FP), AX
	VPBROADCASTD AX, Y0
	VCVTDQ2PD    Y0, Z0
	VMULPD       Z11, Z11, Z10
	VMULPD       Z0, Z10, Z10
	VADDPD       Z11, Z11, Z11

	// Z12 clears the sign, Z13 is 1/127, and Z14 is the largest float32.
	MOVQ         $0x7fffffffffffffff, AX
	VPBROADCASTQ AX, Z12
	MOVQ         $0x3f80204081020408, AX
	VPBROADCASTQ AX, Z13
	MOVQ         $0x47efffffe0000000, AX
	VPBROADCASTQ AX, Z14

nextEight:
	SELECT_LANES(8)
	KMOVW       AX, K2
	KMOVW       AX, K3
	VMOVDQU32.Z (R8), K1, Y0
	VMOVDQU32.Z (R9), K1, Y3
	VPXOR       Y1, Y1, Y1
	VPXOR       Y2, Y2, Y2
	VPGATHERDD  (SI)(Y0*4), K2, Y1
	VPGATHERDD  (DI)(Y0*4), K3, Y2
	VCVTPS2PD   Y1, Z1
	VCVTDQ2PD   Y2, Z2
	VCVTDQ2PD   Y3, Z3
	VMULPD      Z1, Z1, Z4
	VMULPD      Z2, Z4, Z4
	VADDPD      Z10, Z4, Z4
	VMULPD      Z11, Z1, Z1
	VMULPD      Z3, Z1, Z1
	VSUBPD      Z1, Z4, Z4
	VPANDQ      Z12, Z4, Z4
	VSQRTPD     Z4, Z4
	VMULPD      Z13, Z4, Z4
	VMINPD      Z14, Z4, Z4
	VCVTPD2PS   Z4, Y4
	VMOVUPS     Y4, K1, (R9)
	ADDQ        $32, R8
	ADDQ        $32, R9
	SUBQ        $8, CX
	JG          nextEight
	VZEROUPPER

done:
	RET
