// The portable functions in kernel.go define the results of these kernels.

#include "kernel_amd64.h"

// APPEND_SELECTED appends the lanes of candidates and scores that the 8-bit mask in DX selects to R8 and R9, at the
// index R10. R12 points to setBitIndexes.
#define APPEND_SELECTED(candidates, scores) \
	VPMOVZXBD (R12)(DX*8), Y7 \
	VPERMD candidates, Y7, candidates \
	VPERMD scores, Y7, scores \
	VMOVDQU candidates, (R8)(R10*4) \
	VMOVDQU scores, (R9)(R10*4) \
	POPCNTL DX, DX \
	ADDQ DX, R10

// prefetchRange needs no optional instruction.
TEXT ·prefetchRange(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), SI
	MOVQ size+8(FP), CX
loop:
	PREFETCHT1 (SI)
	ADDQ $64, SI
	SUBQ $64, CX
	JG   loop
	RET

// The outer loop compares 32 impacts into the mask AX, and the inner one compresses the groups of 8 postings that
// have a selected one.
TEXT ·selectPostingsAVX2(SB), NOSPLIT, $0-120
	LOAD_POSTINGS
	VMOVQ minImpact+48(FP), X0
	VPBROADCASTB X0, Y0
	VMOVQ weight+56(FP), X1
	VPBROADCASTD X1, Y1
	LEAQ ·setBitIndexes(SB), R12
outer:
	VPMINUB (DI), Y0, Y2
	VPCMPEQB Y0, Y2, Y2
	VPMOVMSKB Y2, AX
	LIMIT_MASK(32, AX)
	TESTL AX, AX
	JZ   next
inner:
	TZCNTL AX, BX
	ANDL $24, BX
	SHRXL BX, AX, DX
	MOVBLZX DX, DX
	SHLXL BX, DX, R11
	XORL R11, AX
	VPMOVZXWD (SI)(BX*2), Y2
	VPMOVZXBD (DI)(BX*1), Y3
	VPMADDWD Y1, Y3, Y3
	APPEND_SELECTED(Y2, Y3)
	TESTL AX, AX
	JNZ  inner
next:
	ADDQ $32, DI
	ADDQ $64, SI
	SUBQ $32, CX
	JG   outer
	MOVQ R10, ret+112(FP)
	VZEROUPPER
	RET

// Compares each candidate with the 32 documents in Y0 and Y1. R12 is the last of them, or 65536 at the end of the
// list, and R13 has two bits for each that is in the list.
TEXT ·lookUpArrayAVX2(SB), NOSPLIT, $0-96
	LOAD_CANDIDATES(R10, output_base+72(FP))
	MOVQ documents_base+24(FP), SI
	MOVQ documents_len+32(FP), CX
	MOVQ impacts_base+48(FP), DI
	XORL R11, R11
	MOVQ $-1, R13
load:
	VMOVDQU (SI), Y0
	VMOVDQU 32(SI), Y1
	MOVWLZX 62(SI), R12
	CMPQ CX, $32
	JG   loop
	LEAQ (CX)(CX*1), AX
	BZHIQ AX, R13, R13
	MOVL $65536, R12
loop:
	CMPL (R8)(R11*4), R12
	JG   advance
	VPBROADCASTW (R8)(R11*4), Y2
	VPCMPEQW Y0, Y2, Y3
	VPCMPEQW Y1, Y2, Y4
	VPMOVMSKB Y3, BX
	VPMOVMSKB Y4, AX
	SHLQ $32, AX
	ORQ  AX, BX
	TZCNTQ BX, DX
	SHRL $1, DX
	LEAQ (DI)(DX*1), DX
	ANDQ R13, BX
	CMOVQEQ R8, DX // An absent candidate reads a cached address instead of an impact.
	MOVBLZX (DX), DX
	CMOVLEQ BX, DX
	MOVW DX, (R9)(R11*2)
	INCQ R11
	CMPQ R11, R10
	JL   loop
	VZEROUPPER
	RET
advance:
	ADDQ $64, SI
	ADDQ $32, DI
	SUBQ $32, CX
	JMP  load

// The postings with the high byte h are the run of set bits after the h-th clear one, counted from a clear bit that is
// imagined at position -1. R13 is the inverted current word, and R12 is its position plus 1. R14 counts the clear bits
// before that word, and R15 also those in it.
TEXT ·searchEliasFanoAVX2(SB), NOSPLIT, $0-120
	LOAD_CANDIDATES(R10, output_base+96(FP))
	MOVQ lowBytes_base+24(FP), SI
	MOVQ highBits_base+48(FP), R11
	MOVQ impacts_base+72(FP), DI
	MOVQ $-63, R12
	MOVQ $0x8000000000000000, R13
	XORL R14, R14
	MOVL $1, R15
loop:
	MOVBLZX 1(R8), DX
findWord:
	CMPL DX, R15
	JAE  nextWord
	MOVL DX, AX
	SUBL R14, AX
	XORL CX, CX
	BTSQ AX, CX
	PDEPQ R13, CX, CX
	TZCNTQ CX, CX
	ADDQ R12, CX // The position of the run.
readRun:
	MOVL CX, AX
	SHRL $3, AX
	MOVL CX, BX
	ANDL $7, BX
	SHRXQ BX, (R11)(AX*1), AX
	SUBL DX, CX // The index of its first posting.
	MOVL AX, BX
	INCL BX
	JZ   longRun
compare:
	ANDNL AX, BX, AX
	VPBROADCASTB (R8), Y0
	VPCMPEQB (SI)(CX*1), Y0, Y0
	VPMOVMSKB Y0, BX
	TZCNTL BX, DX
	ADDQ DI, CX
	ADDQ CX, DX
	ANDL AX, BX
	CMOVQEQ R8, DX
	MOVBLZX (DX), DX
	CMOVLEQ BX, DX
	MOVW DX, (R9)
	ADDQ $4, R8
	ADDQ $2, R9
	DECQ R10
	JNZ  loop
	VZEROUPPER
	RET
nextWord:
	ADDQ $64, R12
	MOVL R12, AX
	SHRL $3, AX
	MOVQ (R11)(AX*1), R13
	NOTQ R13
	MOVL R15, R14
	POPCNTQ R13, AX
	ADDL AX, R15
	JMP  findWord
longRun:
	MOVBLZX 31(SI)(CX*1), BX
	CMPB BX, (R8)
	LEAL 1(AX), BX
	JAE  compare
	LEAL 32(CX)(DX*1), CX
	JMP  readRun

// R11 points to the positions of the clear bits, after a -1. The run of the high byte h lies between its elements h and
// h+1. Only a run of more than 32 postings takes a branch that depends on the data.
TEXT ·searchRunsAVX2(SB), NOSPLIT, $0-120
	LOAD_CANDIDATES(R10, output_base+96(FP))
	MOVQ lowBytes_base+24(FP), SI
	MOVQ clearBits_base+48(FP), R11
	MOVQ impacts_base+72(FP), DI
loop:
	MOVBLZX 1(R8), DX
	MOVWLSX (R11)(DX*2), CX
	MOVWLZX 2(R11)(DX*2), AX
	INCL CX
	SUBL CX, AX // The length of the run.
	SUBL DX, CX // The index of its first posting.
	VPBROADCASTB (R8), Y0
compare:
	VPCMPEQB (SI)(CX*1), Y0, Y1
	VPMOVMSKB Y1, BX
	CMPL AX, $32
	JA   longRun
	BZHIL AX, BX, BX
store:
	TZCNTL BX, DX
	ADDQ DI, CX
	ADDQ CX, DX
	TESTL BX, BX
	CMOVQEQ R8, DX
	MOVBLZX (DX), DX
	CMOVLEQ BX, DX
	MOVW DX, (R9)
	ADDQ $4, R8
	ADDQ $2, R9
	DECQ R10
	JNZ  loop
	VZEROUPPER
	RET
longRun:
	TESTL BX, BX
	JNZ  store
	ADDL $32, CX
	SUBL $32, AX
	JMP  compare

// R13 is the current word, and R12 its position. R14 counts the set bits before it, and R15 also those in it.
TEXT ·findSetBitsAVX2(SB), NOSPLIT, $0-72
	MOVQ indexes_base+0(FP), R8
	MOVQ indexes_len+8(FP), R10
	MOVQ bitmap_base+24(FP), SI
	MOVQ positions_base+48(FP), R9
	XORL R11, R11
	MOVQ $-64, R12
	XORL R15, R15
loop:
	MOVL (R8)(R11*4), AX
	CMPL AX, R15
	JB   findBit
nextWord:
	MOVQ (SI), R13
	ADDQ $8, SI
	ADDQ $64, R12
	MOVL R15, R14
	POPCNTQ R13, CX
	ADDL CX, R15
	CMPL AX, R15
	JAE  nextWord
findBit:
	SUBL R14, AX
	XORL CX, CX
	BTSQ AX, CX
	PDEPQ R13, CX, CX
	TZCNTQ CX, CX
	ADDL R12, CX
	MOVW CX, (R9)(R11*2)
	INCQ R11
	CMPQ R11, R10
	JL   loop
	RET

// Scalar, because the gathers of processors without AVX-512 are no faster. It has no branch that depends on the data,
// so its cache misses overlap.
TEXT ·lookUpBitmapAVX2(SB), NOSPLIT, $0-120
	LOAD_CANDIDATES(R10, output_base+96(FP))
	MOVQ bitmap_base+24(FP), SI
	MOVQ ranks_base+48(FP), R12
	MOVQ impacts_base+72(FP), DI
	XORL R11, R11
loop:
	MOVL (R8)(R11*4), AX
	MOVL AX, CX
	SHRL $6, CX
	NOTL AX
	SHLXQ AX, (SI)(CX*8), BX
	MOVWLZX (R12)(CX*2), CX
	POPCNTQ BX, DX
	ADDL CX, DX
	LEAQ -1(DI)(DX*1), DX
	SARQ $63, BX
	CMOVQEQ R8, DX
	MOVBLZX (DX), DX
	ANDL BX, DX
	MOVW DX, (R9)(R11*2)
	INCQ R11
	CMPQ R11, R10
	JL   loop
	RET

TEXT ·addImpactsAVX2(SB), NOSPLIT, $0-104
	LOAD_SCORES
	VMOVQ weight+72(FP), X3
	VPBROADCASTD X3, Y3
	VMOVQ minScore+80(FP), X4
	VPBROADCASTD X4, Y4
	VMOVQ absentScore+88(FP), X5
	VPBROADCASTD X5, Y5
	VPXOR Y6, Y6, Y6
	LEAQ ·setBitIndexes(SB), R12
loop:
	VPMOVZXWD (SI)(R11*2), Y0
	VPCMPEQD Y6, Y0, Y2
	VPAND Y5, Y2, Y2
	VPMULLD Y3, Y0, Y0
	VPADDD (R9)(R11*4), Y2, Y2
	VPADDD Y2, Y0, Y0
	VMOVDQU (R8)(R11*4), Y1
	VPCMPGTD Y0, Y4, Y2
	VMOVMSKPS Y2, DX
	XORL $255, DX
	LIMIT_MASK(8, DX)
	APPEND_SELECTED(Y1, Y0)
	ADDQ $8, R11
	SUBQ $8, CX
	JG   loop
	MOVQ R10, ret+96(FP)
	VZEROUPPER
	RET

TEXT ·expandBitmapAVX2(SB), NOSPLIT, $0-48
	MOVQ documents_base+0(FP), DI
	MOVQ bitmap_base+24(FP), SI
	MOVQ bitmap_len+32(FP), CX
	LEAQ (SI)(CX*8), CX
	LEAQ ·setBitIndexes(SB), R12
	VPXOR X0, X0, X0
	MOVL $8, AX
	VMOVD AX, X1
	VPBROADCASTW X1, X1
loop:
	MOVBLZX (SI), AX
	VPMOVZXBW (R12)(AX*8), X2
	VPADDW X0, X2, X2
	VMOVDQU X2, (DI)
	POPCNTL AX, AX
	LEAQ (DI)(AX*2), DI
	VPADDW X1, X0, X0
	INCQ SI
	CMPQ SI, CX
	JB   loop
	RET

TEXT ·joinLowBytesAVX2(SB), NOSPLIT, $0-48
	LOAD_OPERANDS(positions_base+0(FP), positions_len+8(FP), lowBytes_base+24(FP))
	JOIN_LOW_BYTES(16, VMOVDQU, Y0, Y1, Y2, Y3)
	RET

#define COMBINE_BITMAPS(operation) \
loop: \
	VMOVDQU (DI), Y0 \
	VMOVDQU 32(DI), Y1 \
	operation (SI), Y0, Y0 \
	operation 32(SI), Y1, Y1 \
	VMOVDQU Y0, (DI) \
	VMOVDQU Y1, 32(DI) \
	REPEAT_WORDS(8, loop) \
	VZEROUPPER

TEXT ·uniteBitmapsAVX2(SB), NOSPLIT, $0-48
	LOAD_OPERANDS(output_base+0(FP), output_len+8(FP), input_base+24(FP))
	COMBINE_BITMAPS(VPOR)
	RET

TEXT ·intersectBitmapsAVX2(SB), NOSPLIT, $0-48
	LOAD_OPERANDS(output_base+0(FP), output_len+8(FP), input_base+24(FP))
	COMBINE_BITMAPS(VPAND)
	RET

// Looks up the bit count of each half byte in Y3.
TEXT ·countIntersectionAVX2(SB), NOSPLIT, $0-56
	LOAD_OPERANDS(first_base+0(FP), first_len+8(FP), second_base+24(FP))
	MOVQ $0x0302020102010100, AX
	VMOVQ AX, X3
	MOVQ $0x0403030203020201, AX
	VPINSRQ $1, AX, X3, X3
	VINSERTI128 $1, X3, Y3, Y3
	MOVL $15, AX
	VMOVD AX, X4
	VPBROADCASTB X4, Y4
	VPXOR Y5, Y5, Y5
	VPXOR Y1, Y1, Y1
loop:
	VMOVDQU (DI), Y0
	VPAND (SI), Y0, Y0
	VPSRLW $4, Y0, Y2
	VPAND Y4, Y0, Y0
	VPAND Y4, Y2, Y2
	VPSHUFB Y0, Y3, Y0
	VPSHUFB Y2, Y3, Y2
	VPADDB Y2, Y0, Y0
	VPSADBW Y5, Y0, Y0
	VPADDQ Y0, Y1, Y1
	REPEAT_WORDS(4, loop)
	SUM_LANES
	MOVQ AX, ret+48(FP)
	VZEROUPPER
	RET
