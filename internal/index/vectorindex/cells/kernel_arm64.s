#include "textflag.h"

// Go's assembler lacks these instructions. The arguments are numbers of vector registers, in Go's order.
#define SADALP_16B(n, d) WORD $(0x4e206800 | (n)<<5 | (d))
#define SADDLV_8H(n, d) WORD $(0x4e703800 | (n)<<5 | (d))
#define CMHS_8H(m, n, d) WORD $(0x6e603c00 | (m)<<16 | (n)<<5 | (d))

// LOAD_BIT_VALUES gives each byte of V31 the value of the bit whose index is the byte's, modulo 8.
#define LOAD_BIT_VALUES \
	MOVD $0x8040201008040201, R9 \
	VDUP R9, V31.D2

// SELECT_16 clears the components in query whose bits in V8 are 0. indexes has the byte of each.
#define SELECT_16(indexes, query) \
	VTBL   indexes.B16, [V8.B16], V9.B16 \
	VCMTST V31.B16, V9.B16, V9.B16 \
	VAND   V9.B16, query.B16, query.B16

// The 16-bit sums cannot overflow: 4,096 components give each lane of a register 128 terms of at most 254.
TEXT ·addSelectedComponents(SB), NOSPLIT, $0-104
	MOVD  query_base+0(FP), R0
	MOVD  query_len+8(FP), R1
	MOVD  records_base+24(FP), R2
	MOVD  recordBytes+48(FP), R10
	MOVD  positions_base+56(FP), R3
	MOVD  positions_len+64(FP), R4
	MOVD  sums_base+80(FP), R5
	CBZ   R4, done
	LOAD_BIT_VALUES
	MOVD  $0x0101010101010101, R9
	VEOR  V24.B16, V24.B16, V24.B16
	VMOV  R9, V24.D[1]
	VMOVI $2, V28.B16
	VADD  V28.B16, V24.B16, V25.B16
	VADD  V28.B16, V25.B16, V26.B16
	VADD  V28.B16, V26.B16, V27.B16

nextRecord:
	MOVWU.P 4(R3), R6
	MADD    R6, R2, R10, R6
	MOVD    R0, R7
	MOVD    R1, R8
	VEOR    V16.B16, V16.B16, V16.B16
	VEOR    V17.B16, V17.B16, V17.B16

nextWord:
	VLD1.P 8(R6), [V8.B8]
	VLD1.P 64(R7), [V0.B16, V1.B16, V2.B16, V3.B16]
	SELECT_16(V24, V0)
	SELECT_16(V25, V1)
	SELECT_16(V26, V2)
	SELECT_16(V27, V3)
	SADALP_16B(0, 16)
	SADALP_16B(1, 17)
	SADALP_16B(2, 16)
	SADALP_16B(3, 17)
	SUBS   $64, R8
	BGT    nextWord

	SADDLV_8H(16, 16)
	SADDLV_8H(17, 17)
	VADD   V17.S2, V16.S2, V16.S2
	VMOV   V16.S[0], R9
	MOVW   (R5), R8
	ADDW   R8, R9
	MOVW.P R9, 4(R5)
	SUB    $1, R4
	CBNZ   R4, nextRecord

done:
	RET

// MATCH_8 sets the lanes of matches whose tags, with the bits of V6, exceed V4 by at most V5.
#define MATCH_8(tags, matches) \
	VAND V6.B16, tags.B16, V7.B16 \
	VSUB V4.H8, V7.H8, V7.H8 \
	CMHS_8H(7, 5, 7) \
	VORR V7.B16, matches.B16, matches.B16

TEXT ·matchTagsNEON(SB), NOSPLIT, $0-96
	MOVD tags_base+0(FP), R0
	MOVD ranges_base+24(FP), R1
	MOVD ranges_len+32(FP), R2
	MOVD blocks_base+48(FP), R3
	MOVD blocks_len+56(FP), R4
	MOVD masks_base+72(FP), R5
	CBZ  R4, done
	LOAD_BIT_VALUES

nextBlock:
	MOVWU.P 4(R3), R6
	ADD     R6<<6, R0, R6
	VLD1    (R6), [V0.H8, V1.H8, V2.H8, V3.H8]
	VEOR    V16.B16, V16.B16, V16.B16
	VEOR    V17.B16, V17.B16, V17.B16
	VEOR    V18.B16, V18.B16, V18.B16
	VEOR    V19.B16, V19.B16, V19.B16
	MOVD    R1, R7
	MOVD    R2, R8
	CBZ     R8, pack

nextRange:
	MOVHU.P 2(R7), R9
	VDUP    R9, V4.H8
	MOVHU.P 2(R7), R9
	VDUP    R9, V5.H8
	MOVHU.P 2(R7), R9
	MVN     R9, R9
	VDUP    R9, V6.H8
	MATCH_8(V0, V16)
	MATCH_8(V1, V17)
	MATCH_8(V2, V18)
	MATCH_8(V3, V19)
	SUB     $1, R8
	CBNZ    R8, nextRange

pack:
	VUZP1  V17.B16, V16.B16, V16.B16
	VUZP1  V19.B16, V18.B16, V18.B16
	VAND   V31.B16, V16.B16, V16.B16
	VAND   V31.B16, V18.B16, V18.B16
	VADDP  V18.B16, V16.B16, V16.B16
	VADDP  V16.B16, V16.B16, V16.B16
	VADDP  V16.B16, V16.B16, V16.B16
	VMOV   V16.S[0], R9
	MOVWU  (R5), R8
	ANDW   R8, R9
	MOVW.P R9, 4(R5)
	SUB    $1, R4
	CBNZ   R4, nextBlock

done:
	RET
