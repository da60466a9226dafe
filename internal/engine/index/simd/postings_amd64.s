#include "go_asm.h"
#include "textflag.h"

#define AHEAD 1024

// LOAD_MASK sets K1 to the first min(R8, 16) lanes. It overwrites AX and R9.
#define LOAD_MASK \
	MOVL    $16, R9 \
	CMPQ    R8, R9 \
	CMOVQLT R8, R9 \
	MOVL    $-1, AX \
	BZHIL   R9, AX, AX \
	KMOVW   AX, K1

// func compressRanksAVX512(ranks, postings, signatures *uint32, count int, filter *PostingFilter) int
TEXT ·compressRanksAVX512(SB), NOSPLIT, $0-48
	MOVQ ranks+0(FP), DI
	MOVQ postings+8(FP), SI
	MOVQ signatures+16(FP), BX
	MOVQ count+24(FP), R8
	MOVQ filter+32(FP), AX
	VPBROADCASTD PostingFilter_PostingBits(AX), Z0
	VPBROADCASTD PostingFilter_SignatureBits(AX), Z1
	VPBROADCASTD PostingFilter_RankMask(AX), Z2
	XORQ DX, DX // The number of ranks.

loop:
	LOAD_MASK
	PREFETCHT0 AHEAD(SI)
	PREFETCHT0 AHEAD(BX)
	VMOVDQU32.Z (SI), K1, Z3
	VMOVDQU32.Z (BX), K1, Z4
	VPANDND Z0, Z3, Z5
	VPANDND Z1, Z4, Z4
	VPORD Z4, Z5, Z4 // The missing bits.
	VPTESTNMD Z4, Z4, K1, K2
	VPANDD Z2, Z3, Z3
	VPCOMPRESSD Z3, K2, Z3
	VMOVDQU32 Z3, (DI)(DX*4)
	KMOVW K2, AX
	POPCNTL AX, AX
	ADDQ AX, DX
	ADDQ $64, SI
	ADDQ $64, BX
	SUBQ $16, R8
	JG   loop
	VZEROUPPER
	MOVQ DX, ret+40(FP)
	RET

// func keepHashedRanksAVX512(ranks *uint32, count int, filter *uint64, indexMask uint32) int
TEXT ·keepHashedRanksAVX512(SB), NOSPLIT, $0-40
	MOVQ ranks+0(FP), DI
	MOVQ count+8(FP), R8
	MOVQ filter+16(FP), BX
	MOVL indexMask+24(FP), AX
	VPBROADCASTD AX, Z0
	MOVL $1, AX
	VPBROADCASTD AX, Z1
	MOVQ DI, SI
	XORQ DX, DX // The number of kept ranks.

loop:
	LOAD_MASK
	VMOVDQU32.Z (SI), K1, Z2
	VPSRLD $5, Z2, Z3
	VPANDD Z0, Z3, Z3
	VPXORD Z4, Z4, Z4
	KMOVW K1, K2
	VPGATHERDD (BX)(Z3*4), K2, Z4
	VPRORVD Z2, Z4, Z4
	VPTESTMD Z1, Z4, K2
	VPCOMPRESSD Z2, K2, Z2
	VMOVDQU32 Z2, K1, (DI)(DX*4)
	KMOVW K2, AX
	POPCNTL AX, AX
	ADDQ AX, DX

	ADDQ $64, SI
	SUBQ $16, R8
	JG   loop
	VZEROUPPER
	MOVQ DX, ret+32(FP)
	RET
