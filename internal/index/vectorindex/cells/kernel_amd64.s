#include "textflag.h"

// The scans load the memory of the item that is LOOKAHEAD items ahead. Their index starts at -LOOKAHEAD.
#define LOOKAHEAD 48

// An earlier condition may have emptied most blocks.
#define BLOCK_LOOKAHEAD 96

// Registers of estimateScoresVNNI: SI query, R8 code bytes, R9 record bytes, DI records, R10 positions,
// R11 their count, R12 scores, R14 their count, CX index, X7 to X11 the estimator.
#define LOAD_SUM_ARGUMENTS \
	MOVQ query_base+0(FP), SI; \
	MOVQ query_len+8(FP), R8; \
	SHRQ $3, R8; \
	LEAQ 4(R8), R9; \
	MOVQ records_base+24(FP), DI; \
	MOVQ positions_base+48(FP), R10; \
	MOVQ positions_len+56(FP), R11; \
	MOVQ scores_base+72(FP), R12; \
	MOVQ scores_len+80(FP), R14; \
	VMOVSS e_base+96(FP), X8; \
	VMOVSS e_offsetWeight+100(FP), X9; \
	VMOVSS e_sumWeight+104(FP), X10; \
	VMOVSS e_scaleWeight+108(FP), X11; \
	VMOVSS e_squareWeight+112(FP), X7; \
	MOVQ $-LOOKAHEAD-1, CX

// NEXT_RECORD advances CX, and sets BX to the record, R13 to the end of its code and DX to the query.
#define NEXT_RECORD \
next: \
	INCQ CX; \
	CMPQ CX, R14; \
	JGE  done; \
	LEAQ LOOKAHEAD(CX), AX; \
	CMPQ AX, R11; \
	JGE  prefetched; \
	MOVL (R10)(AX*4), AX; \
	IMULQ R9, AX; \
	ADDQ DI, AX; \
	LEAQ -1(AX)(R9*1), BX; \
	PREFETCHT0 (BX); \
prefetch: \
	PREFETCHT0 (AX); \
	ADDQ $64, AX; \
	CMPQ AX, BX; \
	JB   prefetch; \
prefetched: \
	TESTQ CX, CX; \
	JS   next; \
	MOVL (R10)(CX*4), BX; \
	IMULQ R9, BX; \
	ADDQ DI, BX; \
	LEAQ (BX)(R8*1), R13; \
	MOVQ SI, DX

// STORE_SCORE takes the partial sums in Y0, and the factors at BX.
#define STORE_SCORE \
	VEXTRACTI128 $1, Y0, X1; \
	VPADDD  X1, X0, X0; \
	VPSHUFD $0x4e, X0, X1; \
	VPADDD  X1, X0, X0; \
	VPSHUFD $0xb1, X0, X1; \
	VPADDD  X1, X0, X0; \
	VCVTDQ2PS   X0, X0; \
	VMOVD       (BX), X1; \
	VPSLLD      $16, X1, X2; \
	VPBLENDW    $1, X2, X1, X1; \
	VFMADD213SS X11, X10, X0; \
	VFMADD231SS X7, X2, X0; \
	VFMADD213SS X8, X9, X1; \
	VFMADD213SS X1, X2, X0; \
	VMOVSS      X0, (R12)(CX*4)

TEXT ·estimateScoresVNNI(SB), NOSPLIT, $0-116
	LOAD_SUM_ARGUMENTS
	MOVL         $1, AX
	VPBROADCASTB AX, Z15
	NEXT_RECORD
	VPXOR X0, X0, X0
	LEAQ  -24(R13), AX
	CMPQ  BX, AX
	JAE   word
	VPXOR X5, X5, X5

fourWords:
	KMOVQ      (BX), K1
	KMOVQ      8(BX), K2
	KMOVQ      16(BX), K3
	KMOVQ      24(BX), K4
	VMOVDQU8.Z (DX), K1, Z1
	VMOVDQU8.Z 64(DX), K2, Z2
	VMOVDQU8.Z 128(DX), K3, Z3
	VMOVDQU8.Z 192(DX), K4, Z4
	VPDPBUSD   Z1, Z15, Z0
	VPDPBUSD   Z2, Z15, Z5
	VPDPBUSD   Z3, Z15, Z0
	VPDPBUSD   Z4, Z15, Z5
	ADDQ       $256, DX
	ADDQ       $32, BX
	CMPQ       BX, AX
	JB         fourWords
	VPADDD     Z5, Z0, Z0
	CMPQ       BX, R13
	JE         reduce

word:
	KMOVQ      (BX), K1
	VMOVDQU8.Z (DX), K1, Z1
	VPDPBUSD   Z1, Z15, Z0
	ADDQ       $64, DX
	ADDQ       $8, BX
	CMPQ       BX, R13
	JB         word

reduce:
	VEXTRACTI64X4 $1, Z0, Y1
	VPADDD     Y1, Y0, Y0
	STORE_SCORE
	JMP        next

done:
	VZEROUPPER
	RET

// SELECT_8 shifts AX up by 8 bits, and adds those of the 8 scores at offset that are neither at most Y2 nor above Y3.
#define SELECT_8(offset) \
	VMOVUPS   offset(SI)(CX*4), Y0; \
	VCMPPS    $0x16, Y2, Y0, Y1; \
	VCMPPS    $0x1a, Y3, Y0, Y0; \
	VANDPS    Y1, Y0, Y0; \
	VMOVMSKPS Y0, BX; \
	SHLL      $8, AX; \
	ORL       BX, AX

TEXT ·selectRangeAVX2(SB), NOSPLIT, $0-64
	MOVQ         scores_base+0(FP), SI
	MOVQ         scores_len+8(FP), R8
	VBROADCASTSS low+24(FP), Y2
	VBROADCASTSS high+28(FP), Y3
	MOVQ         indexes_base+32(FP), DI
	XORQ         DX, DX
	MOVQ         $-32, CX

next:
	ADDQ $32, CX
	CMPQ CX, R8
	JGE  done
	XORL AX, AX
	SELECT_8(96)
	SELECT_8(64)
	SELECT_8(32)
	SELECT_8(0)

bit:
	TESTL  AX, AX
	JZ     next
	TZCNTL AX, BX
	ADDL   CX, BX
	MOVL   BX, (DI)(DX*4)
	INCQ   DX
	LEAL   -1(AX), BX
	ANDL   BX, AX
	JMP    bit

done:
	VZEROUPPER
	MOVQ DX, count+56(FP)
	RET

// Registers of matchTags: DI tags, SI ranges, R8 their end, R10 blocks, R11 their count, R12 masks, CX index.
#define PREPARE_MATCH \
	LEAQ (R8)(R8*2), R8; \
	LEAQ (SI)(R8*2), R8; \
	MOVQ $-BLOCK_LOOKAHEAD-1, CX

// NEXT_BLOCK advances CX, and sets BX to the offset of the block's tags and DX to the first range.
// For an empty mask it takes block 0, which is in the cache.
#define NEXT_BLOCK \
next: \
	INCQ CX; \
	CMPQ CX, R11; \
	JGE  done; \
	LEAQ BLOCK_LOOKAHEAD(CX), AX; \
	CMPQ AX, R11; \
	JGE  prefetched; \
	MOVL (R12)(AX*4), BX; \
	TESTL BX, BX; \
	CMOVLNE (R10)(AX*4), BX; \
	SHLQ $6, BX; \
	PREFETCHT0 (DI)(BX*1); \
prefetched: \
	TESTQ CX, CX; \
	JS   next; \
	MOVL (R12)(CX*4), BX; \
	TESTL BX, BX; \
	CMOVLNE (R10)(CX*4), BX; \
	SHLQ $6, BX; \
	MOVQ SI, DX

TEXT ·matchTagsAVX512(SB), NOSPLIT, $0-96
	MOVQ tags_base+0(FP), DI
	MOVQ ranges_base+24(FP), SI
	MOVQ ranges_len+32(FP), R8
	MOVQ blocks_base+48(FP), R10
	MOVQ blocks_len+56(FP), R11
	MOVQ masks_base+72(FP), R12
	PREPARE_MATCH
	NEXT_BLOCK
	VMOVDQU16 (DI)(BX*1), Z0
	KXORD     K0, K0, K1
	JMP       test

compare:
	VPBROADCASTW (DX), Z1
	VPBROADCASTW 2(DX), Z2
	VPBROADCASTW 4(DX), Z3
	VPANDND      Z0, Z3, Z3
	VPSUBW       Z1, Z3, Z1
	VPCMPUW      $2, Z2, Z1, K2
	KORD         K2, K1, K1
	ADDQ         $6, DX

test:
	CMPQ  DX, R8
	JB    compare
	KMOVD K1, AX
	ANDL  AX, (R12)(CX*4)
	JMP   next

done:
	VZEROUPPER
	RET

// LOOK_UP_8 shifts R9 up by 8 bits, and adds the bits that the set at SI has for the 8 tags at offset.
// A shift by 31 - tag%32 moves a tag's bit into the sign.
#define LOOK_UP_8(offset) \
	VPMOVZXWD  offset(DI)(BX*1), Y0; \
	VPSRLD     $5, Y0, Y1; \
	VPCMPEQD   Y2, Y2, Y2; \
	VPXOR      Y3, Y3, Y3; \
	VPGATHERDD Y2, (SI)(Y1*4), Y3; \
	VPANDN     Y14, Y0, Y0; \
	VPSLLVD    Y0, Y3, Y3; \
	VMOVMSKPS  Y3, AX; \
	SHLL       $8, R9; \
	ORL        AX, R9

TEXT ·matchTagSetAVX2(SB), NOSPLIT, $0-96
	MOVQ     tags_base+0(FP), DI
	MOVQ     set_base+24(FP), SI
	MOVQ     blocks_base+48(FP), R10
	MOVQ     blocks_len+56(FP), R11
	MOVQ     masks_base+72(FP), R12
	MOVQ     $-BLOCK_LOOKAHEAD-1, CX
	VPCMPEQD Y14, Y14, Y14
	VPSRLD   $27, Y14, Y14
	NEXT_BLOCK
	CMPL     (R12)(CX*4), $0
	JE       next
	LOOK_UP_8(48)
	LOOK_UP_8(32)
	LOOK_UP_8(16)
	LOOK_UP_8(0)
	ANDL     R9, (R12)(CX*4)
	JMP      next

done:
	VZEROUPPER
	RET

// A tag matches if its saturated excess over the span of some range is 0.
TEXT ·matchTagsAVX2(SB), NOSPLIT, $0-96
	MOVQ tags_base+0(FP), DI
	MOVQ ranges_base+24(FP), SI
	MOVQ ranges_len+32(FP), R8
	MOVQ blocks_base+48(FP), R10
	MOVQ blocks_len+56(FP), R11
	MOVQ masks_base+72(FP), R12
	PREPARE_MATCH
	VPXOR Y14, Y14, Y14
	NEXT_BLOCK
	VMOVDQU  (DI)(BX*1), Y0
	VMOVDQU  32(DI)(BX*1), Y1
	VPCMPEQW Y2, Y2, Y2
	VPCMPEQW Y3, Y3, Y3
	JMP      test

compare:
	VPBROADCASTW (DX), Y4
	VPBROADCASTW 2(DX), Y5
	VPBROADCASTW 4(DX), Y7
	VPANDN       Y0, Y7, Y6
	VPANDN       Y1, Y7, Y7
	VPSUBW       Y4, Y6, Y6
	VPSUBW       Y4, Y7, Y7
	VPSUBUSW     Y5, Y6, Y6
	VPSUBUSW     Y5, Y7, Y7
	VPMINUW      Y6, Y2, Y2
	VPMINUW      Y7, Y3, Y3
	ADDQ         $6, DX

test:
	CMPQ      DX, R8
	JB        compare
	VPCMPEQW  Y14, Y2, Y2
	VPCMPEQW  Y14, Y3, Y3
	VPACKSSWB Y3, Y2, Y2
	VPERMQ    $0xd8, Y2, Y2
	VPMOVMSKB Y2, AX
	ANDL      AX, (R12)(CX*4)
	JMP       next

done:
	VZEROUPPER
	RET
DATA laneIndexes<>+0(SB)/8, $0x0706050403020100
DATA laneIndexes<>+8(SB)/8, $0x0f0e0d0c0b0a0908
GLOBL laneIndexes<>(SB), RODATA|NOPTR, $16

// EXPAND_16 appends the positions for the 16 bits at offset in a mask. Z0 has the block's first position.
#define EXPAND_16(offset, indexes) \
	MOVWLZX       offset(R12)(CX*4), AX; \
	KMOVW         AX, K1; \
	VPADDD        indexes, Z0, Z1; \
	VPCOMPRESSD.Z Z1, K1, Z1; \
	VMOVDQU32     Z1, (DI)(DX*4); \
	POPCNTL       AX, AX; \
	ADDQ          AX, DX

// SELECT_16 appends the indexes in Z0 of the 16 scores at offset that are neither at most Z2 nor above Z3.
#define SELECT_16(offset) \
	VMOVUPS       offset(SI)(CX*4), Z1; \
	VCMPPS        $0x16, Z2, Z1, K1; \
	VCMPPS        $0x1a, Z3, Z1, K1, K1; \
	VPCOMPRESSD.Z Z0, K1, Z1; \
	VMOVDQU32     Z1, (DI)(DX*4); \
	KMOVW         K1, AX; \
	POPCNTL       AX, AX; \
	ADDQ          AX, DX; \
	VPADDD        Z4, Z0, Z0

TEXT ·selectRangeAVX512(SB), NOSPLIT, $0-64
	MOVQ         scores_base+0(FP), SI
	MOVQ         scores_len+8(FP), R8
	VBROADCASTSS low+24(FP), Z2
	VBROADCASTSS high+28(FP), Z3
	MOVQ         indexes_base+32(FP), DI
	VPMOVZXBD    laneIndexes<>(SB), Z0
	MOVL         $16, AX
	VPBROADCASTD AX, Z4
	XORQ         DX, DX
	XORQ         CX, CX
	JMP          test

next:
	SELECT_16(0)
	SELECT_16(64)
	ADDQ $32, CX

test:
	CMPQ CX, R8
	JL   next
	VZEROUPPER
	MOVQ DX, count+56(FP)
	RET

TEXT ·expandMasksAVX512(SB), NOSPLIT, $0-80
	MOVQ         blocks_base+0(FP), R10
	MOVQ         blocks_len+8(FP), R11
	MOVQ         masks_base+24(FP), R12
	MOVQ         positions_base+48(FP), DI
	VPMOVZXBD    laneIndexes<>(SB), Z2
	MOVL         $16, AX
	VPBROADCASTD AX, Z3
	VPADDD       Z2, Z3, Z3
	XORQ         DX, DX
	XORQ         CX, CX
	JMP          test

expand:
	VPSLLD.BCST $5, (R10)(CX*4), Z0
	EXPAND_16(0, Z2)
	EXPAND_16(2, Z3)
	INCQ        CX

test:
	CMPQ CX, R11
	JL   expand
	VZEROUPPER
	MOVQ DX, count+72(FP)
	RET
