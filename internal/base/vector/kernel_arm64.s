#include "textflag.h"

// Go's assembler lacks these instructions. The arguments are numbers of vector registers, in Go's order.
#define SMULL_8B(m, n, d) WORD $(0x0e20c000 | (m)<<16 | (n)<<5 | (d))
#define SMLAL2_16B(m, n, d) WORD $(0x4e208000 | (m)<<16 | (n)<<5 | (d))
#define SADALP_8H(n, d) WORD $(0x4e606800 | (n)<<5 | (d))

// MULTIPLY_16 adds the products of the 16 bytes of a and b to the four lanes of sums. No component is -128, so two
// products fit in 16 bits.
#define MULTIPLY_16(a, b, scratch, sums) \
	SMULL_8B(a, b, scratch) \
	SMLAL2_16B(a, b, scratch) \
	SADALP_8H(scratch, sums)

// MULTIPLY_64 takes the registers from a and from b on, and adds to the registers sums and sums+1.
#define MULTIPLY_64(a, b, sums) \
	MULTIPLY_16(a, b, 8, sums) \
	MULTIPLY_16(a+1, b+1, 9, sums+1) \
	MULTIPLY_16(a+2, b+2, 10, sums) \
	MULTIPLY_16(a+3, b+3, 11, sums+1)

#define STORE_SUM(first, second) \
	VADD   second.S4, first.S4, first.S4 \
	VADDV  first.S4, first \
	VMOV   first.S[0], R9 \
	MOVW.P R9, 4(R5)

// Registers of both kernels: R0 query, R1 its length, R2 table, R3 slots, R4 remaining slots, R5 results, R6 row,
// R7 position in the query, R8 remaining bytes, R10 row length, R11 the next row, which is prefetched.
#define BEGIN_ROW \
	MOVWU.P 4(R3), R6 \
	MADD    R6, R2, R10, R6 \
	MOVD    R6, R11 \
	SUBS    $1, R4 \
	BEQ     3(PC) \
	MOVWU   (R3), R11 \
	MADD    R11, R2, R10, R11 \
	MOVD    R0, R7 \
	MOVD    R1, R8 \
	VEOR    V16.B16, V16.B16, V16.B16 \
	VEOR    V17.B16, V17.B16, V17.B16

#define LOAD_BLOCK \
	PRFM   (R11), PLDL1KEEP \
	ADD    $64, R11 \
	VLD1.P 64(R7), [V0.B16, V1.B16, V2.B16, V3.B16] \
	VLD1.P 64(R6), [V4.B16, V5.B16, V6.B16, V7.B16]

TEXT ·multiplyCodes(SB), NOSPLIT, $0-96
	MOVD query_base+0(FP), R0
	MOVD query_len+8(FP), R1
	MOVD table_base+24(FP), R2
	MOVD slots_base+48(FP), R3
	MOVD slots_len+56(FP), R4
	MOVD products_base+72(FP), R5
	MOVD R1, R10
	CBZ  R4, done

nextRow:
	BEGIN_ROW

nextBlock:
	LOAD_BLOCK
	MULTIPLY_64(0, 4, 16)
	SUBS $64, R8
	BGT  nextBlock
	STORE_SUM(V16, V17)
	CBNZ R4, nextRow

done:
	RET

TEXT ·multiplyPrefixes(SB), NOSPLIT, $0-88
	MOVD query_base+0(FP), R0
	MOVD query_len+8(FP), R1
	MOVD table_base+24(FP), R2
	MOVD stride+48(FP), R10
	MOVD slots_base+56(FP), R3
	MOVD slots_len+64(FP), R4
	MOVD sums+80(FP), R5
	CBZ  R4, done

nextRow:
	BEGIN_ROW
	VEOR V18.B16, V18.B16, V18.B16
	VEOR V19.B16, V19.B16, V19.B16

nextBlock:
	LOAD_BLOCK
	MULTIPLY_64(0, 4, 16)
	MULTIPLY_64(4, 4, 18)
	SUBS $64, R8
	BGT  nextBlock
	STORE_SUM(V16, V17)
	STORE_SUM(V18, V19)
	CBNZ R4, nextRow

done:
	RET

TEXT ·prefetchRows(SB), NOSPLIT, $0-48
	MOVD table+0(FP), R0
	MOVD rowBytes+8(FP), R1
	MOVD prefixBytes+16(FP), R2
	MOVD rows_base+24(FP), R3
	MOVD rows_len+32(FP), R4
	CBZ  R4, done

nextRow:
	MOVWU.P 4(R3), R5
	MADD    R5, R0, R1, R5
	MOVD    R2, R6

nextLine:
	PRFM (R5), PLDL1KEEP
	ADD  $64, R5
	SUBS $64, R6
	BGT  nextLine
	SUB  $1, R4
	CBNZ R4, nextRow

done:
	RET
