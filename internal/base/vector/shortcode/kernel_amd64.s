#include "textflag.h"

// scaledLevelValues holds 16 * (2*level - maxLevel) in 16 bits.
DATA scaledLevelValues<>+0(SB)/8, $0xff70ff50ff30ff10
DATA scaledLevelValues<>+8(SB)/8, $0xfff0ffd0ffb0ff90
DATA scaledLevelValues<>+16(SB)/8, $0x0070005000300010
DATA scaledLevelValues<>+24(SB)/8, $0x00f000d000b00090
GLOBL scaledLevelValues<>(SB), RODATA|NOPTR, $32

// packedOrder reverses the order in which two packs leave groups of 4 bytes.
DATA packedOrder<>+0(SB)/8, $0x0000000400000000
DATA packedOrder<>+8(SB)/8, $0x0000000500000001
DATA packedOrder<>+16(SB)/8, $0x0000000600000002
DATA packedOrder<>+24(SB)/8, $0x0000000700000003
GLOBL packedOrder<>(SB), RODATA|NOPTR, $32

// Registers: SI query, R8 bytes to read of a row, R12 row bytes, DX table, BX slots, R9 remaining slots, DI products, R10 row, R11 the next row,
// which is prefetched, CX offset in the row.
#define LOAD_ARGUMENTS \
	MOVQ query_base+0(FP), SI    \
	MOVQ query_len+8(FP), R8     \
	SHRQ $1, R8                  \
	MOVQ table_base+24(FP), DX   \
	MOVQ rowBytes+48(FP), R12    \
	MOVQ slots_base+56(FP), BX   \
	MOVQ slots_len+64(FP), R9    \
	MOVQ products_base+80(FP), DI

#define BEGIN_ROW \
	MOVL  (BX), R10 \
	MOVL  R10, R11  \
	ADDQ  $4, BX    \
	CMPQ  R9, $1    \
	JEQ   2(PC)     \
	MOVL  (BX), R11 \
	IMULQ R12, R10  \
	IMULQ R12, R11  \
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

// LOCATE_ROW stores the address of the row at offset in the slots, or that of the last row.
#define LOCATE_ROW(offset, row) \
	LEAQ    offset(BX), row \
	CMPQ    row, R15        \
	CMOVQHI R15, row        \
	MOVL    (row), row      \
	IMULQ   R12, row        \
	ADDQ    DX, row

// MULTIPLY_BLOCK takes the query's block in Y6 and Y7. Four products of at most 15 * 128 fit in 16 bits.
#define MULTIPLY_BLOCK(row, sums) \
	VMOVDQU    (row)(CX*1), Y8 \
	VPSRLW     $4, Y8, Y9      \
	VPAND      Y4, Y8, Y8      \
	VPAND      Y4, Y9, Y9      \
	VPMADDUBSW Y6, Y8, Y8      \
	VPMADDUBSW Y7, Y9, Y9      \
	VPADDW     Y9, Y8, Y8      \
	VPMADDWD   Y5, Y8, Y8      \
	VPADDD     Y8, sums, sums

// This kernel takes four rows at a time, in R10, R11, R13 and R14. R15 is the address of the last slot.
TEXT ·multiplyRowsAVX2(SB), NOSPLIT, $0-104
	LOAD_ARGUMENTS
	TESTQ R9, R9
	JZ    done
	BROADCAST($0x0f0f0f0f, X4, Y4)
	BROADCAST($0x00010001, X5, Y5)
	LEAQ  -4(BX)(R9*4), R15

rows:
	// It prefetches the next four whole rows. The caller has prefetched prefixes.
	LEAQ 32(R8), CX
	CMPQ CX, R12
	JNE  locate
	LOCATE_ROW(16, R10)
	LOCATE_ROW(20, R11)
	LOCATE_ROW(24, R13)
	LOCATE_ROW(28, R14)
	XORQ CX, CX

prefetch:
	PREFETCHT0 (R10)(CX*1)
	PREFETCHT0 (R11)(CX*1)
	PREFETCHT0 (R13)(CX*1)
	PREFETCHT0 (R14)(CX*1)
	ADDQ       $64, CX
	CMPQ       CX, R12
	JB         prefetch

locate:
	LOCATE_ROW(0, R10)
	LOCATE_ROW(4, R11)
	LOCATE_ROW(8, R13)
	LOCATE_ROW(12, R14)
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	VPXOR Y2, Y2, Y2
	VPXOR Y3, Y3, Y3
	XORQ  CX, CX

block:
	VMOVDQU (SI)(CX*2), Y6
	VMOVDQU 32(SI)(CX*2), Y7
	MULTIPLY_BLOCK(R10, Y0)
	MULTIPLY_BLOCK(R11, Y1)
	MULTIPLY_BLOCK(R13, Y2)
	MULTIPLY_BLOCK(R14, Y3)
	ADDQ    $32, CX
	CMPQ    CX, R8
	JB      block
	VPHADDD      Y1, Y0, Y0
	VPHADDD      Y3, Y2, Y2
	VPHADDD      Y2, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPADDD       X1, X0, X0
	VMOVDQU      X0, (DI)
	ADDQ         $16, BX
	ADDQ         $16, DI
	SUBQ         $4, R9
	JG           rows
	VZEROUPPER

done:
	RET

TEXT ·multiplyRowsVNNI(SB), NOSPLIT, $0-104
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

// QUANTIZE_EIGHT leaves unclamped levels in register, with the multiplier in Y4 and 8 in Y5.
#define QUANTIZE_EIGHT(offset, register) \
	VMULPS     offset(SI), Y4, register \
	VADDPS     Y5, register, register   \
	VCVTTPS2DQ register, register

// QUANTIZE_32 leaves a level in each byte of result, in the order that packedOrder reverses.
#define QUANTIZE_32(offset, result) \
	QUANTIZE_EIGHT(offset, Y0)      \
	QUANTIZE_EIGHT((offset+32), Y1) \
	QUANTIZE_EIGHT((offset+64), Y2) \
	QUANTIZE_EIGHT((offset+96), Y3) \
	VPACKSSDW Y1, Y0, Y0            \
	VPACKSSDW Y3, Y2, Y2            \
	VPACKUSWB Y2, Y0, Y0            \
	VPMINUB   Y6, Y0, result

TEXT ·quantizeResidualAVX2(SB), NOSPLIT, $0-56
	MOVQ         residual_base+0(FP), SI
	MOVQ         levels_base+32(FP), DI
	MOVQ         levels_len+40(FP), CX
	VBROADCASTSS multiplier+24(FP), Y4
	BROADCAST($0x41000000, X5, Y5)
	BROADCAST($0x0f0f0f0f, X6, Y6)
	VMOVDQU      packedOrder<>(SB), Y7

block:
	QUANTIZE_32(0, Y8)
	QUANTIZE_32(128, Y9)
	VPSLLW  $4, Y9, Y9
	VPOR    Y9, Y8, Y8
	VPERMD  Y8, Y7, Y8
	VMOVDQU Y8, (DI)
	ADDQ    $256, SI
	ADDQ    $32, DI
	SUBQ    $32, CX
	JNZ     block
	VZEROUPPER
	RET

// COMBINE_32 takes the levels in register. Y4 is anchorWeight, Y5 the term of each level, Y7 -127, and Y8 128.
// It adds the components plus 128 to the lanes of Y10, and their squares to those of Y11, with ones in Y12.
#define COMBINE_32(offset, register) \
	VPMOVSXBW offset(DX), Y2       \
	VPMOVSXBW (offset+16)(DX), Y3  \
	VPMULHRSW Y4, Y2, Y2           \
	VPMULHRSW Y4, Y3, Y3           \
	VPACKSSWB Y3, Y2, Y2           \
	VPERMQ    $0xd8, Y2, Y2        \
	VPAND     Y6, register, register \
	VPSHUFB   register, Y5, Y3     \
	VPADDSB   Y3, Y2, Y2           \
	VPMAXSB   Y7, Y2, Y2           \
	VMOVDQU   Y2, offset(DI)       \
	VPABSB    Y2, Y3               \
	VPMADDUBSW Y3, Y3, Y3          \
	VPMADDWD  Y12, Y3, Y3          \
	VPADDD    Y3, Y11, Y11         \
	VPXOR     Y8, Y2, Y2           \
	VPSADBW   Y9, Y2, Y2           \
	VPADDD    Y2, Y10, Y10

TEXT ·combineLevelsAVX2(SB), NOSPLIT, $0-88
	MOVQ         levels_base+0(FP), SI
	MOVQ         anchor_base+24(FP), DX
	MOVQ         components_base+48(FP), DI
	MOVQ         components_len+56(FP), CX
	MOVWLZX      anchorWeight+72(FP), AX
	VMOVD        AX, X4
	VPBROADCASTW X4, Y4
	MOVWLZX      levelWeight+74(FP), AX
	VMOVD        AX, X5
	VPBROADCASTW X5, Y5
	VPMULHRSW    scaledLevelValues<>(SB), Y5, Y5
	VPACKSSWB    Y5, Y5, Y5
	VPERMQ       $0x88, Y5, Y5
	BROADCAST($0x0f0f0f0f, X6, Y6)
	BROADCAST($0x81818181, X7, Y7)
	BROADCAST($0x80808080, X8, Y8)
	VPXOR        Y9, Y9, Y9
	VPXOR        Y10, Y10, Y10
	VPXOR        Y11, Y11, Y11
	BROADCAST($0x00010001, X12, Y12)
	MOVQ         CX, BX

block:
	VMOVDQU (SI), Y0
	VPSRLW  $4, Y0, Y1
	COMBINE_32(0, Y0)
	COMBINE_32(32, Y1)
	ADDQ    $32, SI
	ADDQ    $64, DX
	ADDQ    $64, DI
	SUBQ    $64, CX
	JNZ     block
	VEXTRACTI128 $1, Y10, X1
	VPADDD       X1, X10, X0
	VPSHUFD      $0x4e, X0, X1
	VPADDD       X1, X0, X0
	VMOVD        X0, AX
	SHLL         $7, BX
	SUBL         BX, AX
	MOVL         AX, sum+80(FP)
	VMOVDQA      Y11, Y0
	LEAQ         squareSum+84(FP), DI
	STORE_SUM
	VZEROUPPER
	RET

#define MULTIPLY_EIGHT(offset, sums) \
	VMOVUPS offset(SI), Y4     \
	VMULPS  offset(DI), Y4, Y4 \
	VADDPS  Y4, sums, sums

TEXT ·multiplyValuesAVX2(SB), NOSPLIT, $0-52
	MOVQ  a_base+0(FP), SI
	MOVQ  a_len+8(FP), CX
	MOVQ  b_base+24(FP), DI
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	VPXOR Y2, Y2, Y2
	VPXOR Y3, Y3, Y3

block:
	MULTIPLY_EIGHT(0, Y0)
	MULTIPLY_EIGHT(32, Y1)
	MULTIPLY_EIGHT(64, Y2)
	MULTIPLY_EIGHT(96, Y3)
	ADDQ $128, SI
	ADDQ $128, DI
	SUBQ $32, CX
	JNZ  block
	VADDPS       Y1, Y0, Y0
	VADDPS       Y3, Y2, Y2
	VADDPS       Y2, Y0, Y0
	VEXTRACTF128 $1, Y0, X1
	VADDPS       X1, X0, X0
	VHADDPS      X0, X0, X0
	VHADDPS      X0, X0, X0
	VMOVSS       X0, ret+48(FP)
	VZEROUPPER
	RET
