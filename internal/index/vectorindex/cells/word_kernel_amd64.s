#include "textflag.h"

// estimateWordScoresAVX512 takes 16 records of 12 bytes at a time, one in each 32-bit lane. A sum of selected components
// is the weighted sum of the population counts of the code within each of the query's 8 bit planes.

// The kernel loads the memory of the records that are up to LOOKAHEAD ahead.
#define LOOKAHEAD 48

// TAKE_PLANE broadcasts the halves of the bit plane that is in the signs of Z0, and moves the next one there.
#define TAKE_PLANE(low, high) \
	VPMOVB2M     Z0, K1; \
	KMOVQ        K1, AX; \
	VPBROADCASTD AX, low; \
	SHRQ         $32, AX; \
	VPBROADCASTD AX, high; \
	VPADDB       Z0, Z0, Z0

// LOAD_RECORD merges the record for the position at offset into the quarter of target that mask selects.
// The mask omits the 4 bytes after the record, which are then not accessed.
#define LOAD_RECORD(offset, mask, target) \
	MOVL            offset(BX), AX; \
	LEAQ            (AX)(AX*2), AX; \
	VBROADCASTI32X4 (DI)(AX*4), mask, target

#define LOAD_RECORDS(offset, target) \
	VPXORD target, target, target; \
	LOAD_RECORD(offset, K1, target); \
	LOAD_RECORD(offset+16, K2, target); \
	LOAD_RECORD(offset+32, K3, target); \
	LOAD_RECORD(offset+48, K4, target)

// COUNT_PLANE sets Z3 to the population counts of the codes in Z0 and Z1 within a plane.
#define COUNT_PLANE(low, high) \
	VPANDD   low, Z0, Z3; \
	VPANDD   high, Z1, Z4; \
	VPOPCNTD Z3, Z3; \
	VPOPCNTD Z4, Z4; \
	VPADDD   Z4, Z3, Z3

#define ADD_PLANE(low, high) \
	COUNT_PLANE(low, high); \
	VPADDD Z5, Z5, Z5; \
	VPADDD Z3, Z5, Z5

// Registers: DI records, R10 positions, R11 their count, R12 scores, R13 their count, CX index,
// DX the first position that is not prefetched, K5 the lanes in use.
TEXT ·estimateWordScoresAVX512(SB), NOSPLIT, $64-116
	MOVQ         query_base+0(FP), SI
	MOVQ         records_base+24(FP), DI
	MOVQ         positions_base+48(FP), R10
	MOVQ         positions_len+56(FP), R11
	MOVQ         scores_base+72(FP), R12
	MOVQ         scores_len+80(FP), R13
	VBROADCASTSS e_base+96(FP), Z8
	VBROADCASTSS e_offsetWeight+100(FP), Z9
	VBROADCASTSS e_sumWeight+104(FP), Z10
	VBROADCASTSS e_scaleWeight+108(FP), Z11
	VBROADCASTSS e_squareWeight+112(FP), Z12
	MOVL         $0xffff0000, AX
	VPBROADCASTD AX, Z13
	VMOVDQU64    (SI), Z0
	TAKE_PLANE(Z16, Z17)
	TAKE_PLANE(Z18, Z19)
	TAKE_PLANE(Z20, Z21)
	TAKE_PLANE(Z22, Z23)
	TAKE_PLANE(Z24, Z25)
	TAKE_PLANE(Z26, Z27)
	TAKE_PLANE(Z28, Z29)
	TAKE_PLANE(Z30, Z31)
	MOVL         $7, AX
	KMOVW        AX, K1
	KSHIFTLW     $4, K1, K2
	KSHIFTLW     $8, K1, K3
	KSHIFTLW     $12, K1, K4
	KXNORW       K0, K0, K5
	XORQ         CX, CX
	XORQ         DX, DX
	JMP          test

next:
	LEAQ    16(CX), R8
	CMPQ    R8, R13
	CMOVQGT R13, R8
	ADDQ    $LOOKAHEAD, R8
	CMPQ    R8, R11
	CMOVQGT R11, R8

	// The next 16 positions are probably consecutive if their ends are 15 apart.
prefetchRun:
	LEAQ       16(DX), R9
	CMPQ       R9, R8
	JG         testPrefetch
	MOVL       (R10)(DX*4), AX
	MOVL       60(R10)(DX*4), BX
	SUBL       AX, BX
	CMPL       BX, $15
	JNE        testPrefetch
	LEAQ       (AX)(AX*2), AX
	PREFETCHT0 (DI)(AX*4)
	PREFETCHT0 64(DI)(AX*4)
	PREFETCHT0 128(DI)(AX*4)
	PREFETCHT0 191(DI)(AX*4)
	MOVQ       R9, DX
	JMP        prefetchRun

prefetch:
	MOVL       (R10)(DX*4), AX
	LEAQ       (AX)(AX*2), AX
	PREFETCHT0 (DI)(AX*4)
	PREFETCHT0 11(DI)(AX*4)
	INCQ       DX

testPrefetch:
	CMPQ DX, R8
	JL   prefetch

	LEAQ (R10)(CX*4), BX
	MOVQ R13, R8
	SUBQ CX, R8
	CMPQ R8, $16
	JGE  load

	// The unused lanes of the last group repeat its first position.
	XORL         AX, AX
	BTSL         R8, AX
	DECL         AX
	KMOVW        AX, K5
	VPBROADCASTD (BX), Z0
	VMOVDQU32    (BX), K5, Z0
	LEAQ         lastPositions-64(SP), BX
	VMOVDQU32    Z0, (BX)

load:
	LOAD_RECORDS(0, Z0)
	LOAD_RECORDS(4, Z1)
	LOAD_RECORDS(8, Z2)
	LOAD_RECORDS(12, Z3)

	// Z0 and Z1 get the halves of the codes, and Z2 the factors.
	VPUNPCKLDQ  Z1, Z0, Z4
	VPUNPCKLDQ  Z3, Z2, Z5
	VPUNPCKHDQ  Z1, Z0, Z6
	VPUNPCKHDQ  Z3, Z2, Z7
	VPUNPCKLQDQ Z5, Z4, Z0
	VPUNPCKHQDQ Z5, Z4, Z1
	VPUNPCKLQDQ Z7, Z6, Z2

	// The plane of the signs has a negative weight.
	COUNT_PLANE(Z16, Z17)
	VPXORD Z5, Z5, Z5
	VPSUBD Z3, Z5, Z5
	ADD_PLANE(Z18, Z19)
	ADD_PLANE(Z20, Z21)
	ADD_PLANE(Z22, Z23)
	ADD_PLANE(Z24, Z25)
	ADD_PLANE(Z26, Z27)
	ADD_PLANE(Z28, Z29)
	ADD_PLANE(Z30, Z31)

	VCVTDQ2PS   Z5, Z5
	VPSLLD      $16, Z2, Z3
	VPANDD      Z13, Z2, Z2
	VFMADD213PS Z11, Z10, Z5
	VFMADD231PS Z12, Z3, Z5
	VFMADD213PS Z8, Z9, Z2
	VFMADD213PS Z2, Z3, Z5
	VMOVUPS     Z5, K5, (R12)(CX*4)
	ADDQ        $16, CX

test:
	CMPQ CX, R13
	JL   next
	VZEROUPPER
	RET
