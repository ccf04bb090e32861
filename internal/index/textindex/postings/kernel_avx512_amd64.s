// The portable functions in kernel.go define the results of these kernels.

#include "textflag.h"

// The outer loop compares 64 impacts into the mask AX, and the inner one compresses 16 postings.
TEXT ·selectPostingsAVX512(SB), NOSPLIT, $0-120
	MOVQ documents_base+0(FP), SI
	MOVQ impacts_base+24(FP), DI
	MOVQ impacts_len+32(FP), CX
	MOVQ minImpact+48(FP), AX
	VPBROADCASTB AX, Z0
	MOVQ weight+56(FP), AX
	VPBROADCASTD AX, Z1
	MOVQ candidates_base+64(FP), R8
	MOVQ scores_base+88(FP), R9
	XORQ R10, R10
outer:
	VPCMPUB $2, (DI), Z0, K1
	KMOVQ K1, AX
	CMPQ CX, $64
	JGE  full
	BZHIQ CX, AX, AX
full:
	XORQ BX, BX
	TESTQ AX, AX
	JZ   next
inner:
	KMOVW AX, K2
	VPMOVZXWD (SI)(BX*2), Z2
	VPMOVZXBD (DI)(BX*1), Z3
	VPMADDWD Z1, Z3, Z3
	VPCOMPRESSD.Z Z2, K2, Z2
	VPCOMPRESSD.Z Z3, K2, Z3
	VMOVDQU32 Z2, (R8)(R10*4)
	VMOVDQU32 Z3, (R9)(R10*4)
	MOVWLZX AX, DX
	POPCNTL DX, DX
	ADDQ DX, R10
	ADDQ $16, BX
	SHRQ $16, AX
	JNZ  inner
next:
	ADDQ $64, DI
	ADDQ $128, SI
	SUBQ $64, CX
	JG   outer
	MOVQ R10, ret+112(FP)
	VZEROUPPER
	RET

TEXT ·expandBitmapAVX512(SB), NOSPLIT, $0-48
	MOVQ documents_base+0(FP), DI
	MOVQ bitmap_base+24(FP), SI
	MOVQ bitmap_len+32(FP), CX
	ADDQ CX, CX
	VMOVDQU16 ·laneIndexes(SB), Z0
	MOVL $32, AX
	VPBROADCASTW AX, Z1
loop:
	MOVL (SI), AX
	KMOVD AX, K1
	VPCOMPRESSW.Z Z0, K1, Z2
	VMOVDQU16 Z2, (DI)
	POPCNTL AX, AX
	LEAQ (DI)(AX*2), DI
	VPADDW Z1, Z0, Z0
	ADDQ $4, SI
	DECQ CX
	JNZ  loop
	VZEROUPPER
	RET

TEXT ·joinLowBytesAVX512(SB), NOSPLIT, $0-48
	MOVQ positions_base+0(FP), DI
	MOVQ positions_len+8(FP), CX
	MOVQ lowBytes_base+24(FP), SI
	VMOVDQU16 ·laneIndexes(SB), Z0
	MOVL $32, AX
	VMOVD AX, X1
	VPBROADCASTW X1, Z1
	XORL AX, AX
loop:
	VMOVDQU16 (DI)(AX*2), Z2
	VPSUBW Z0, Z2, Z2
	VPSLLW $8, Z2, Z2
	VPMOVZXBW (SI)(AX*1), Z3
	VPADDW Z3, Z2, Z2
	VMOVDQU16 Z2, (DI)(AX*2)
	VPADDW Z1, Z0, Z0
	ADDQ $32, AX
	CMPQ AX, CX
	JL   loop
	VZEROUPPER
	RET

TEXT ·uniteBitmapsAVX512(SB), NOSPLIT, $0-48
	MOVQ output_base+0(FP), DI
	MOVQ input_base+24(FP), SI
	MOVQ output_len+8(FP), CX
loop:
	VMOVDQU64 (DI), Z0
	VPORQ (SI), Z0, Z0
	VMOVDQU64 Z0, (DI)
	ADDQ $64, SI
	ADDQ $64, DI
	SUBQ $8, CX
	JG   loop
	VZEROUPPER
	RET

TEXT ·intersectBitmapsAVX512(SB), NOSPLIT, $0-48
	MOVQ output_base+0(FP), DI
	MOVQ input_base+24(FP), SI
	MOVQ output_len+8(FP), CX
loop:
	VMOVDQU64 (DI), Z0
	VPANDQ (SI), Z0, Z0
	VMOVDQU64 Z0, (DI)
	ADDQ $64, SI
	ADDQ $64, DI
	SUBQ $8, CX
	JG   loop
	VZEROUPPER
	RET

TEXT ·countIntersectionAVX512(SB), NOSPLIT, $0-56
	MOVQ first_base+0(FP), DI
	MOVQ second_base+24(FP), SI
	MOVQ first_len+8(FP), CX
	VPXORQ Z1, Z1, Z1
loop:
	VMOVDQU64 (DI), Z0
	VPANDQ (SI), Z0, Z0
	VPOPCNTQ Z0, Z0
	VPADDQ Z0, Z1, Z1
	ADDQ $64, SI
	ADDQ $64, DI
	SUBQ $8, CX
	JG   loop
	VEXTRACTI64X4 $1, Z1, Y0
	VPADDQ Y0, Y1, Y1
	VEXTRACTI128 $1, Y1, X0
	VPADDQ X0, X1, X1
	VPEXTRQ $1, X1, AX
	VMOVQ X1, BX
	ADDQ BX, AX
	MOVQ AX, ret+48(FP)
	VZEROUPPER
	RET

#define SEARCH_STEP(offset, step) \
	VPADDW Z4, offset, Z5 \
	VPERMI2W Z2, Z1, Z5 \
	VPCMPUW $1, Z0, Z5, K1 \
	VPADDW Z4, step, K1, Z4

#define SET_WORDS(value, register) \
	MOVL $value, AX \
	VPBROADCASTW AX, register

// A binary search for the 32 candidates in Z0, among the 64 documents in Z1 and Z2 whose impacts are in Z3.
// R11 is the last of those candidates, and R12 the last of those documents.
TEXT ·lookUpArrayAVX512(SB), NOSPLIT, $0-96
	MOVQ candidates_base+0(FP), R8
	MOVQ candidates_len+8(FP), R10
	MOVQ documents_base+24(FP), SI
	MOVQ impacts_base+48(FP), DI
	MOVQ documents_len+32(FP), CX
	MOVQ output_base+72(FP), R9
	SET_WORDS(32, Z16)
	SET_WORDS(15, Z17)
	SET_WORDS(16, Z18)
	SET_WORDS(7, Z19)
	SET_WORDS(8, Z20)
	SET_WORDS(3, Z21)
	SET_WORDS(4, Z22)
	SET_WORDS(1, Z23)
	SET_WORDS(2, Z24)
	SET_WORDS(0, Z25)
	SET_WORDS(255, Z26)
	SET_WORDS(31, Z27)
	MOVQ $-1, R12
	SUBQ $128, SI
	SUBQ $64, DI
	ADDQ $64, CX
candidates:
	VMOVDQU32 (R8), Z0
	VMOVDQU32 64(R8), Z5
	VPMOVDW Z0, Y0
	VPMOVDW Z5, Y5
	VINSERTI64X4 $1, Y5, Z0, Z0
	VPXORQ Z6, Z6, Z6
	MOVL $32, AX
	CMPQ R10, AX
	CMOVQLT R10, AX
	MOVL -4(R8)(AX*4), R11
	TESTQ R12, R12
	JNS  search
advance:
	ADDQ $128, SI
	ADDQ $64, DI
	SUBQ $64, CX
	CMPQ CX, $64
	JLE  tail
	PREFETCHT0 1024(SI)
	PREFETCHT0 1088(SI)
	PREFETCHT0 512(DI)
	VMOVDQU16 (SI), Z1
	VMOVDQU16 64(SI), Z2
	VMOVDQU8 (DI), Z3
	MOVWLZX 126(SI), R12
search:
	VPERMW Z1, Z27, Z5
	VPCMPUW $1, Z0, Z5, K1
	VMOVDQU16.Z Z16, K1, Z4
	SEARCH_STEP(Z17, Z18)
	SEARCH_STEP(Z19, Z20)
	SEARCH_STEP(Z21, Z22)
	SEARCH_STEP(Z23, Z24)
	SEARCH_STEP(Z25, Z23)
	VPERMB Z3, Z4, Z7
	VPERMI2W Z2, Z1, Z4
	VPCMPEQW Z0, Z4, K1
	VMOVDQU16 Z7, K1, Z6
	CMPQ R11, R12
	JG   advance
	VPANDQ Z26, Z6, Z6
	VMOVDQU16 Z6, (R9)
	ADDQ $64, R9
	ADDQ $128, R8
	SUBQ $32, R10
	JG   candidates
	VZEROUPPER
	RET
tail:
	MOVQ $-1, AX
	BZHIQ CX, AX, AX
	KMOVQ AX, K2
	KSHIFTRQ $32, K2, K3
	VPTERNLOGD $255, Z1, Z1, Z1
	VMOVDQA64 Z1, Z2
	VMOVDQU16 (SI), K2, Z1
	VMOVDQU16 64(SI), K3, Z2
	VMOVDQU8.Z (DI), K2, Z3
	MOVL $65536, R12
	JMP  search

// Gathers the words, ranks and impacts of 8 candidates. A shift makes each candidate's bit the sign of its word.
TEXT ·lookUpBitmapAVX512(SB), NOSPLIT, $0-120
	MOVQ candidates_base+0(FP), R8
	MOVQ candidates_len+8(FP), CX
	MOVQ bitmap_base+24(FP), SI
	MOVQ ranks_base+48(FP), BX
	MOVQ impacts_base+72(FP), DI
	MOVQ output_base+96(FP), R9
	MOVL $255, AX
	VPBROADCASTQ AX, Z16
	MOVL $63, AX
	VPBROADCASTQ AX, Z17
	MOVL $65535, AX
	VPBROADCASTQ AX, Z18
	MOVL $255, DX
loop:
	CMPQ CX, $8
	JGE  full
	BZHIQ CX, DX, DX
full:
	KMOVB DX, K1
	VPMOVZXDQ (R8), Z0
	VPSRLQ $6, Z0, Z1
	VPXOR X2, X2, X2
	VPXOR X3, X3, X3
	VPXOR X4, X4, X4
	VPGATHERQQ (SI)(Z1*8), K1, Z2
	VPANDNQ Z17, Z0, Z0
	VPSLLVQ Z0, Z2, Z2
	VPMOVQ2M Z2, K2
	KMOVB K2, K3
	VPGATHERQQ (BX)(Z1*2), K2, Z3
	VPOPCNTQ Z2, Z2
	VPANDQ Z18, Z3, Z3
	VPADDQ Z2, Z3, Z3
	VPGATHERQQ -1(DI)(Z3*1), K3, Z4
	VPANDQ Z16, Z4, Z4
	VPMOVQW Z4, (R9)
	ADDQ $16, R9
	ADDQ $32, R8
	SUBQ $8, CX
	JG   loop
	VZEROUPPER
	RET

TEXT ·addImpactsAVX512(SB), NOSPLIT, $0-104
	MOVQ candidates_base+0(FP), R8
	MOVQ scores_base+24(FP), R9
	MOVQ impacts_base+48(FP), SI
	MOVQ candidates_len+8(FP), CX
	MOVQ weight+72(FP), AX
	VPBROADCASTD AX, Z16
	MOVQ minScore+80(FP), AX
	VPBROADCASTD AX, Z17
	MOVQ absentScore+88(FP), AX
	VPBROADCASTD AX, Z18
	XORQ R10, R10
	XORQ R11, R11
loop:
	VPMOVZXWD (SI)(R11*2), Z0
	VPTESTNMD Z0, Z0, K1
	VPMULLD Z16, Z0, Z0
	VMOVDQA32 Z18, K1, Z0
	VPADDD (R9)(R11*4), Z0, Z0
	VMOVDQU32 (R8)(R11*4), Z1
	VPCMPD $2, Z0, Z17, K1
	KMOVW K1, AX
	CMPQ CX, $16
	JGE  full
	BZHIQ CX, AX, AX
full:
	VPCOMPRESSD Z0, K1, Z0
	VPCOMPRESSD Z1, K1, Z1
	VMOVDQU32 Z0, (R9)(R10*4)
	VMOVDQU32 Z1, (R8)(R10*4)
	POPCNTL AX, AX
	ADDQ AX, R10
	ADDQ $16, R11
	SUBQ $16, CX
	JG   loop
	MOVQ R10, ret+96(FP)
	VZEROUPPER
	RET
