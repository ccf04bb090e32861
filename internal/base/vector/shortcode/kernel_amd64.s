#include "textflag.h"

// Registers: SI query, R8 row bytes, DX table, BX slots, R9 remaining slots, DI products, R10 row, R11 the next row,
// which is prefetched, CX offset in the row.
#define LOAD_ARGUMENTS \
	MOVQ query_base+0(FP), SI    \
	MOVQ query_len+8(FP), R8     \
	SHRQ $1, R8                  \
	MOVQ table_base+24(FP), DX   \
	MOVQ slots_base+48(FP), BX   \
	MOVQ slots_len+56(FP), R9    \
	MOVQ products_base+72(FP), DI

#define BEGIN_ROW \
	MOVL  (BX), R10 \
	MOVL  R10, R11  \
	ADDQ  $4, BX    \
	CMPQ  R9, $1    \
	JEQ   2(PC)     \
	MOVL  (BX), R11 \
	IMULQ R8, R10   \
	IMULQ R8, R11   \
	ADDQ  DX, R10   \
	ADDQ  DX, R11   \
	XORQ  CX, CX    \
	VPXOR X0, X0, X0

// STORE_SUM adds the lanes of Y0.
#define STORE_SUM \
	VEXTRACTI128 $1, Y0, X1    \
	VPADDD       X1, X0, X0    \
	VPSHUFD      $0x4e, X0, X1 \
	VPADDD       X1, X0, X0    \
	VPSHUFD      $0xb1, X0, X1 \
	VPADDD       X1, X0, X0    \
	VMOVD        X0, (DI)      \
	ADDQ         $4, DI

#define BROADCAST(value, narrow, wide) \
	MOVL         value, AX  \
	VMOVD        AX, narrow \
	VPBROADCASTD narrow, wide

TEXT ·multiplyRowsAVX2(SB), NOSPLIT, $0-96
	LOAD_ARGUMENTS
	TESTQ R9, R9
	JZ    done
	BROADCAST($0x0f0f0f0f, X4, Y4)
	BROADCAST($0x00010001, X5, Y5)

row:
	BEGIN_ROW

block:
	// Four products of at most 15 * 128 fit in 16 bits.
	PREFETCHT0 (R11)(CX*1)
	VMOVDQU    (R10)(CX*1), Y1
	VPSRLW     $4, Y1, Y2
	VPAND      Y4, Y1, Y1
	VPAND      Y4, Y2, Y2
	VPMADDUBSW (SI)(CX*2), Y1, Y1
	VPMADDUBSW 32(SI)(CX*2), Y2, Y2
	VPADDW     Y2, Y1, Y1
	VPMADDWD   Y5, Y1, Y1
	VPADDD     Y1, Y0, Y0
	ADDQ       $32, CX
	CMPQ       CX, R8
	JB         block
	STORE_SUM
	DECQ       R9
	JNZ        row
	VZEROUPPER

done:
	RET

TEXT ·multiplyRowsVNNI(SB), NOSPLIT, $0-96
	LOAD_ARGUMENTS
	TESTQ R9, R9
	JZ    done
	BROADCAST($0x0f0f0f0f, X4, Z4)

	// Z5 shifts the lanes of the upper half by 4 bits, and those of the lower half by 0.
	BROADCAST($4, X6, Y6)
	VPXOR        X5, X5, X5
	VINSERTI64X4 $1, Y6, Z5, Z5

row:
	BEGIN_ROW

block:
	PREFETCHT0      (R11)(CX*1)
	VBROADCASTI64X4 (R10)(CX*1), Z1
	VPSRLVD         Z5, Z1, Z1
	VPANDD          Z4, Z1, Z1
	VPDPBUSD        (SI)(CX*2), Z1, Z0
	ADDQ            $32, CX
	CMPQ            CX, R8
	JB              block
	VEXTRACTI64X4   $1, Z0, Y1
	VPADDD          Y1, Y0, Y0
	STORE_SUM
	DECQ            R9
	JNZ             row
	VZEROUPPER

done:
	RET

// EXPAND_EIGHT converts the levels in register, with maxLevel in Y4 and the scale in Y5.
#define EXPAND_EIGHT(register, offset) \
	VPADDD    register, register, register \
	VPSUBD    Y4, register, register       \
	VCVTDQ2PS register, register           \
	VMULPS    Y5, register, register       \
	VMOVUPS   register, offset(DI)

#define EXPAND_PAIRS(index) \
	VPMOVZXBD index(SI), Y0 \
	VPSRLD    $4, Y0, Y1    \
	VPAND     Y4, Y0, Y0    \
	EXPAND_EIGHT(Y0, (4*index)) \
	EXPAND_EIGHT(Y1, (4*index+128))

TEXT ·expandLevelsAVX2(SB), NOSPLIT, $0-56
	MOVQ         levels_base+0(FP), SI
	MOVQ         levels_len+8(FP), CX
	MOVQ         values_base+32(FP), DI
	VBROADCASTSS scale+24(FP), Y5
	BROADCAST($15, X4, Y4)

block:
	EXPAND_PAIRS(0)
	EXPAND_PAIRS(8)
	EXPAND_PAIRS(16)
	EXPAND_PAIRS(24)
	ADDQ $32, SI
	ADDQ $256, DI
	SUBQ $32, CX
	JNZ  block
	VZEROUPPER
	RET
