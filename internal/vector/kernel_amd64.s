#include "textflag.h"

// Registers of both kernels: SI query, DX row length, DI table, R8 slots,
// CX remaining slots, R9 products, AX row, BX offset in the row.

// STORE_SUM stores the sum of the eight int32 lanes of Y0 and advances to the next slot.
#define STORE_SUM \
	VEXTRACTI128 $1, Y0, X1 \
	VPADDD  X1, X0, X0 \
	VPSHUFD $0x4e, X0, X1 \
	VPADDD  X1, X0, X0 \
	VPSHUFD $0xb1, X0, X1 \
	VPADDD  X1, X0, X0 \
	VMOVD   X0, (R9) \
	ADDQ    $4, R8 \
	ADDQ    $4, R9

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

nextSlot:
	MOVL      (R8), AX
	IMULQ     DX, AX
	ADDQ      DI, AX
	VMOVDQA64 Z14, Z0
	XORQ      BX, BX

nextBlock:
	VPXORD   (AX)(BX*1), Z13, Z1
	VPDPBUSD (SI)(BX*1), Z1, Z0
	ADDQ     $64, BX
	CMPQ     BX, DX
	JB       nextBlock
	VEXTRACTI64X4 $1, Z0, Y1
	VPADDD   Y1, Y0, Y0
	STORE_SUM
	DECQ     CX
	JNZ      nextSlot
	VZEROUPPER

done:
	RET

// MULTIPLY_HALF adds 32 products to Y0. Moving the query's signs to the row
// keeps each pair of products below 2*127*127, so VPMADDUBSW cannot saturate.
#define MULTIPLY_HALF(offset) \
	VMOVDQU    offset(SI)(BX*1), Y1 \
	VMOVDQU    offset(AX)(BX*1), Y2 \
	VPSIGNB    Y1, Y2, Y2 \
	VPABSB     Y1, Y1 \
	VPMADDUBSW Y2, Y1, Y1 \
	VPMADDWD   Y13, Y1, Y1 \
	VPADDD     Y1, Y0, Y0

TEXT ·multiplyCodesAVX2(SB), NOSPLIT, $0-96
	MOVQ     query_base+0(FP), SI
	MOVQ     query_len+8(FP), DX
	MOVQ     table_base+24(FP), DI
	MOVQ     slots_base+48(FP), R8
	MOVQ     slots_len+56(FP), CX
	MOVQ     products_base+72(FP), R9
	TESTQ    CX, CX
	JZ       done
	VPCMPEQW Y13, Y13, Y13
	VPSRLW   $15, Y13, Y13

nextSlot:
	MOVL  (R8), AX
	IMULQ DX, AX
	ADDQ  DI, AX
	VPXOR Y0, Y0, Y0
	XORQ  BX, BX

nextBlock:
	MULTIPLY_HALF(0)
	MULTIPLY_HALF(32)
	ADDQ $64, BX
	CMPQ BX, DX
	JB   nextBlock
	STORE_SUM
	DECQ CX
	JNZ  nextSlot
	VZEROUPPER

done:
	RET

TEXT ·prefetchRows(SB), NOSPLIT, $0-40
	MOVQ  table+0(FP), DI
	MOVQ  rowBytes+8(FP), DX
	MOVQ  rows_base+16(FP), R8
	MOVQ  rows_len+24(FP), CX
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
	CMPQ BX, DX
	JB   nextLine
	ADDQ $4, R8
	DECQ CX
	JNZ  nextRow

done:
	RET
