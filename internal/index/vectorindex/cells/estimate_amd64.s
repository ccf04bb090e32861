#include "textflag.h"

// The scan loads the record that is LOOKAHEAD records ahead.
#define LOOKAHEAD 48

// interleavedRows alternates the bytes of the two halves of a register.
DATA interleavedRows<>+0(SB)/8, $0x0b030a0209010800
DATA interleavedRows<>+8(SB)/8, $0x0f070e060d050c04
GLOBL interleavedRows<>(SB), RODATA|NOPTR, $16

// LOCATE_RECORD sets record to the address of the record at CX+index, or of the last one, whose index is R14.
#define LOCATE_RECORD(index, record, table, stride) \
	LEAQ    index(CX), record \
	CMPQ    record, R14 \
	CMOVQGT R14, record \
	MOVL    (R10)(record*4), record \
	IMULQ   stride, record \
	ADDQ    table, record

#define LOCATE_RECORDS(table, stride) \
	LOCATE_RECORD(0, AX, table, stride) \
	LOCATE_RECORD(1, BX, table, stride) \
	LOCATE_RECORD(2, DX, table, stride) \
	LOCATE_RECORD(3, R13, table, stride)

// MULTIPLY_BIT leaves in sums the 16-bit sums of the components that one bit of each nibble selects, times that
// bit's value in mask. Y1 holds the low nibbles and Y2 the high ones. The query's word is at SI.
#define MULTIPLY_BIT(bit, mask, sums) \
	VPAND      mask, Y1, sums \
	VPAND      mask, Y2, Y5 \
	VPMADDUBSW (32*bit)(SI), sums, sums \
	VPMADDUBSW (32*bit+128)(SI), Y5, Y5 \
	VPADDW     Y5, sums, sums

// STORE_BITS stores the components for two bits, which are the halves of source, each in all lanes.
#define STORE_BITS(source, offset) \
	VPERMQ  $0x00, source, Y4 \
	VPERMQ  $0x55, source, Y5 \
	VMOVDQA Y4, offset(SI)(AX*4) \
	VMOVDQA Y5, (offset+32)(SI)(AX*4)

// LOCATE_QUERY aligns the transposed query.
#define LOCATE_QUERY \
	LEAQ 32(SP), SI \
	ANDQ $-32, SI

// SUM_WORDS adds to Y0 eight times the components that the R8 bytes at AX, BX, DX and R13 select. The 16-bit sums are
// at most 8*16*127.
#define SUM_WORDS(loop) \
	XORQ         R15, R15 \
loop: \
	VPBROADCASTQ (AX)(R15*1), Y1 \
	VPBROADCASTQ (BX)(R15*1), Y2 \
	VPBROADCASTQ (DX)(R15*1), Y3 \
	VPBROADCASTQ (R13)(R15*1), Y4 \
	VPBLENDD     $0x0c, Y2, Y1, Y1 \
	VPBLENDD     $0xc0, Y4, Y3, Y3 \
	VPBLENDD     $0xf0, Y3, Y1, Y1 \
	VPSRLW       $4, Y1, Y2 \
	MULTIPLY_BIT(0, Y12, Y6) \
	MULTIPLY_BIT(1, Y13, Y7) \
	MULTIPLY_BIT(2, Y14, Y8) \
	MULTIPLY_BIT(3, Y15, Y9) \
	VPADDW       Y6, Y6, Y6 \
	VPADDW       Y8, Y8, Y8 \
	VPADDW       Y7, Y6, Y6 \
	VPADDW       Y9, Y8, Y8 \
	VPSLLW       $2, Y6, Y6 \
	VPADDW       Y8, Y6, Y6 \
	VPMADDWD     Y11, Y6, Y6 \
	VPADDD       Y6, Y0, Y0 \
	ADDQ         $256, SI \
	ADDQ         $8, R15 \
	CMPQ         R15, R8 \
	JB           loop

// estimateSplitScoresAVX2 takes four records at a time, one in each 64-bit lane. It first transposes each 8x8 block of the
// query onto the stack, so that the components for one bit of all bytes are adjacent, and no bit must be expanded.
//
// Registers: SI transposed query, R8 code bytes in a part, R9 head bytes, DI heads, R10 positions, R11 the next position to
// prefetch, R14 the last score's index, CX index, AX BX DX R13 four records, R15 offset in their codes.
TEXT ·estimateSplitScoresAVX2(SB), 0, $16416-148
	MOVQ    query_base+0(FP), DX
	MOVQ    query_len+8(FP), R8
	LOCATE_QUERY
	VMOVDQU interleavedRows<>(SB), X8
	XORQ    AX, AX

transpose:
	VMOVDQU    (DX)(AX*1), X0
	VMOVDQU    16(DX)(AX*1), X1
	VMOVDQU    32(DX)(AX*1), X2
	VMOVDQU    48(DX)(AX*1), X3
	VPSHUFB    X8, X0, X0
	VPSHUFB    X8, X1, X1
	VPSHUFB    X8, X2, X2
	VPSHUFB    X8, X3, X3
	VPUNPCKLWD X1, X0, X4
	VPUNPCKHWD X1, X0, X5
	VPUNPCKLWD X3, X2, X6
	VPUNPCKHWD X3, X2, X7
	VPUNPCKLDQ X6, X4, X0
	VPUNPCKHDQ X6, X4, X1
	VPUNPCKLDQ X7, X5, X2
	VPUNPCKHDQ X7, X5, X3
	STORE_BITS(Y0, 0)
	STORE_BITS(Y1, 64)
	STORE_BITS(Y2, 128)
	STORE_BITS(Y3, 192)
	ADDQ       $64, AX
	CMPQ       AX, R8
	JB         transpose

	SHRQ     $3, R8
	LEAQ     4(R8), R9
	SUBQ     tailBytes+72(FP), R9
	MOVQ     heads_base+24(FP), DI
	MOVQ     positions_base+80(FP), R10
	MOVQ     scores_len+112(FP), R14
	DECQ     R14
	VPCMPEQB Y11, Y11, Y11
	VPABSB   Y11, Y12
	VPABSW   Y11, Y11
	VPADDB   Y12, Y12, Y13
	VPADDB   Y13, Y13, Y14
	VPADDB   Y14, Y14, Y15
	XORQ     CX, CX
	XORQ     R11, R11
	TESTQ    R14, R14
	JS       done

next:
	LEAQ    (LOOKAHEAD+4)(CX), DX
	CMPQ    DX, positions_len+88(FP)
	CMOVQGT positions_len+88(FP), DX

	// The heads of records with tails were read just before.
	MOVQ    tailBytes+72(FP), R8
	MOVQ    tails_base+48(FP), R12
	TESTQ   R8, R8
	CMOVQEQ R9, R8
	CMOVQEQ DI, R12
	JMP     testPrefetch

prefetchMiddle:
	ADDQ       $64, AX
	PREFETCHT0 (AX)
	SUBQ       $64, BX
	CMPQ       BX, $64
	JG         prefetchMiddle
	JMP        testPrefetch

prefetchRecord:
	MOVL       (R10)(R11*4), AX
	IMULQ      R8, AX
	ADDQ       R12, AX
	PREFETCHT0 (AX)
	PREFETCHT0 -1(AX)(R8*1)
	INCQ       R11
	MOVQ       R8, BX
	CMPQ       BX, $64
	JG         prefetchMiddle

testPrefetch:
	CMPQ  R11, DX
	JL    prefetchRecord
	VPXOR Y0, Y0, Y0
	LOCATE_QUERY
	MOVQ  tailBytes+72(FP), R8
	TESTQ R8, R8
	JZ    heads
	MOVQ  tails_base+48(FP), R12
	LOCATE_RECORDS(R12, R8)
	SUM_WORDS(tailWord)

heads:
	LEAQ -4(R9), R8
	LOCATE_RECORDS(DI, R9)
	SUM_WORDS(headWord)

	VEXTRACTI128 $1, Y0, X1
	VSHUFPS      $0x88, X1, X0, X2
	VSHUFPS      $0xdd, X1, X0, X0
	VPADDD       X2, X0, X0
	VPSRAD       $3, X0, X0
	VCVTDQ2PS    X0, X0
	VMOVD        (AX)(R8*1), X1
	VPINSRD      $1, (BX)(R8*1), X1, X1
	VPINSRD      $2, (DX)(R8*1), X1, X1
	VPINSRD      $3, (R13)(R8*1), X1, X1
	VPSLLD       $16, X1, X2
	VPBLENDW     $0x55, X2, X1, X1
	VBROADCASTSS e_base+128(FP), X3
	VBROADCASTSS e_offsetWeight+132(FP), X4
	VBROADCASTSS e_sumWeight+136(FP), X5
	VBROADCASTSS e_scaleWeight+140(FP), X6
	VBROADCASTSS e_squareWeight+144(FP), X7
	VFMADD213PS  X6, X5, X0
	VFMADD231PS  X7, X2, X0
	VFMADD213PS  X3, X4, X1
	VFMADD213PS  X1, X2, X0
	MOVQ         scores_base+104(FP), R12
	LEAQ         3(CX), AX
	CMPQ         AX, R14
	JG           storeRest
	VMOVUPS      X0, (R12)(CX*4)
	ADDQ         $4, CX
	CMPQ         CX, R14
	JLE          next
	JMP          done

storeRest:
	VMOVSS  X0, (R12)(CX*4)
	VPSRLDQ $4, X0, X0
	INCQ    CX
	CMPQ    CX, R14
	JLE     storeRest

done:
	VZEROUPPER
	RET

// expandMasksAVX2 looks up the indexes of the set bits of each byte of a mask.
TEXT ·expandMasksAVX2(SB), NOSPLIT, $0-80
	MOVQ     blocks_base+0(FP), R10
	MOVQ     blocks_len+8(FP), R11
	MOVQ     masks_base+24(FP), R12
	MOVQ     positions_base+48(FP), DI
	LEAQ     ·bitIndexes(SB), SI
	VPCMPEQD Y2, Y2, Y2
	VPSLLD   $3, Y2, Y2
	XORQ     DX, DX
	XORQ     CX, CX
	JMP      test

#define EXPAND_8(offset) \
	MOVBLZX   offset(R12)(CX*4), AX \
	VPMOVZXBD (SI)(AX*8), Y1 \
	VPADDD    Y0, Y1, Y1 \
	VPSUBD    Y2, Y0, Y0 \
	VMOVDQU   Y1, (DI)(DX*4) \
	POPCNTL   AX, AX \
	ADDQ      AX, DX

expand:
	VPBROADCASTD (R10)(CX*4), Y0
	VPSLLD       $5, Y0, Y0
	EXPAND_8(0)
	EXPAND_8(1)
	EXPAND_8(2)
	EXPAND_8(3)
	INCQ         CX

test:
	CMPQ CX, R11
	JL   expand
	VZEROUPPER
	MOVQ DX, count+72(FP)
	RET
