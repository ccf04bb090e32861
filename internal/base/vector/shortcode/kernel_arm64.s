#include "textflag.h"

// Go's assembler lacks these instructions. The arguments are numbers of vector registers, in Go's order.
#define SMULL_8B(m, n, d) WORD $(0x0e20c000 | (m)<<16 | (n)<<5 | (d))
#define SMLAL_8B(m, n, d) WORD $(0x0e208000 | (m)<<16 | (n)<<5 | (d))
#define SMLAL2_16B(m, n, d) WORD $(0x4e208000 | (m)<<16 | (n)<<5 | (d))
#define SADALP_8H(n, d) WORD $(0x4e606800 | (n)<<5 | (d))

// MULTIPLY_32 takes two registers from a and from b on. Four products of at most 15 * 128 fit in 16 bits.
#define MULTIPLY_32(a, b, scratch, sums) \
	SMULL_8B(a, b, scratch) \
	SMLAL2_16B(a, b, scratch) \
	SMLAL_8B(a+1, b+1, scratch) \
	SMLAL2_16B(a+1, b+1, scratch) \
	SADALP_8H(scratch, sums)

// Registers: R0 query, R1 bytes to read of a row, R12 row bytes, R2 table, R3 slots, R4 remaining slots, R5 products, R6 row, R7 position in
// the query, R8 remaining bytes, R11 the next row, which is prefetched.
TEXT ·multiplyRows(SB), NOSPLIT, $0-104
	MOVD  query_base+0(FP), R0
	MOVD  query_len+8(FP), R1
	LSR   $1, R1
	MOVD  table_base+24(FP), R2
	MOVD  rowBytes+48(FP), R12
	MOVD  slots_base+56(FP), R3
	MOVD  slots_len+64(FP), R4
	MOVD  products_base+80(FP), R5
	CBZ   R4, done
	VMOVI $15, V18.B16

row:
	MOVWU.P 4(R3), R6
	MADD    R6, R2, R12, R6
	MOVD    R6, R11
	SUBS    $1, R4
	BEQ     3(PC)
	MOVWU   (R3), R11
	MADD    R11, R2, R12, R11
	MOVD    R0, R7
	MOVD    R1, R8
	VEOR    V16.B16, V16.B16, V16.B16
	VEOR    V17.B16, V17.B16, V17.B16

block:
	PRFM   (R11), PLDL1KEEP
	ADD    $32, R11
	VLD1.P 64(R7), [V0.B16, V1.B16, V2.B16, V3.B16]
	VLD1.P 32(R6), [V4.B16, V5.B16]
	VUSHR  $4, V4.B16, V6.B16
	VUSHR  $4, V5.B16, V7.B16
	VAND   V18.B16, V4.B16, V4.B16
	VAND   V18.B16, V5.B16, V5.B16
	MULTIPLY_32(0, 4, 8, 16)
	MULTIPLY_32(2, 6, 9, 17)
	SUBS   $32, R8
	BNE    block
	VADD   V17.S4, V16.S4, V16.S4
	VADDV  V16.S4, V16
	VMOV   V16.S[0], R9
	MOVW.P R9, 4(R5)
	CBNZ   R4, row

done:
	RET
