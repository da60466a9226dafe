#include "go_asm.h"
#include "textflag.h"

// The hardware prefetches within 4 KiB pages only, so the loops prefetch this many bytes ahead.
#define AHEAD 2048

TEXT ·selectRanksAVX2(SB), NOSPLIT, $0-64
	MOVQ ranks+0(FP), DI
	MOVQ postings+8(FP), SI
	MOVQ signatures+16(FP), BX
	MOVQ count+24(FP), R8
	MOVQ targetCount+32(FP), R9
	MOVQ filter+40(FP), AX
	VPBROADCASTD PostingFilter_PostingBits(AX), Y0
	VPBROADCASTD PostingFilter_SignatureBits(AX), Y1
	MOVL PostingFilter_RankMask(AX), R10
	VPXOR Y2, Y2, Y2
	XORQ CX, CX // readCount
	XORQ DX, DX // rankCount

checkTarget:
	CMPQ DX, R9
	JGE  done

checkEnd:
	CMPQ CX, R8
	JGE  done
	PREFETCHT0 AHEAD(SI)(CX*4)
	PREFETCHT0 AHEAD(BX)(CX*4)
	VMOVDQU (SI)(CX*4), Y3
	VMOVDQU (BX)(CX*4), Y4
	VPANDN Y0, Y3, Y3
	VPANDN Y1, Y4, Y4
	VPOR Y3, Y4, Y3 // The missing bits.
	VPCMPEQD Y2, Y3, Y3
	VMOVMSKPS Y3, AX
	ADDQ $8, CX
	TESTL AX, AX
	JZ   checkEnd

storeRank:
	BSFL AX, R11
	ADDQ CX, R11
	MOVL -32(SI)(R11*4), R11
	ANDL R10, R11
	MOVL R11, (DI)(DX*4)
	INCQ DX
	LEAL -1(AX), R11
	ANDL R11, AX
	JNZ  storeRank
	JMP  checkTarget

done:
	MOVQ DX, rankCount+48(FP)
	MOVQ CX, readCount+56(FP)
	VZEROUPPER
	RET

// COMBINE applies operation to the R8 words at SI and BX, and stores the results at DI.
#define COMBINE(operation) \
	XORQ CX, CX; \
loop: \
	PREFETCHT0 AHEAD(SI)(CX*8); \
	PREFETCHT0 AHEAD(BX)(CX*8); \
	VMOVDQU (SI)(CX*8), Y0; \
	operation (BX)(CX*8), Y0, Y0; \
	VMOVDQU Y0, (DI)(CX*8); \
	ADDQ $4, CX; \
	CMPQ CX, R8; \
	JLT  loop; \
	VZEROUPPER

TEXT ·intersectAVX2(SB), NOSPLIT, $0-32
	MOVQ output+0(FP), DI
	MOVQ left+8(FP), SI
	MOVQ right+16(FP), BX
	MOVQ count+24(FP), R8
	COMBINE(VPAND)
	RET

TEXT ·uniteAVX2(SB), NOSPLIT, $0-24
	MOVQ words+0(FP), DI
	MOVQ DI, SI
	MOVQ added+8(FP), BX
	MOVQ count+16(FP), R8
	COMBINE(VPOR)
	RET

TEXT ·findNonzeroWordsAVX2(SB), NOSPLIT, $0-16
	MOVQ words+0(FP), SI
	VPXOR Y0, Y0, Y0
	MOVQ $56, CX
	XORQ AX, AX

loop:
	VPCMPEQQ (SI)(CX*8), Y0, Y1
	VPCMPEQQ 32(SI)(CX*8), Y0, Y2
	VMOVMSKPD Y1, BX
	VMOVMSKPD Y2, DX
	SHLQ $4, DX
	ORQ  DX, BX
	SHLQ $8, AX
	ORQ  BX, AX
	SUBQ $8, CX
	JGE  loop
	NOTQ AX
	MOVQ AX, ret+8(FP)
	VZEROUPPER
	RET

// For each of 32 bytes, the index of the byte of a 32-bit word that holds its bit.
DATA byteIndexes<>+0(SB)/8, $0x0000000000000000
DATA byteIndexes<>+8(SB)/8, $0x0101010101010101
DATA byteIndexes<>+16(SB)/8, $0x0202020202020202
DATA byteIndexes<>+24(SB)/8, $0x0303030303030303
GLOBL byteIndexes<>(SB), RODATA|NOPTR, $32

DATA byteBits<>+0(SB)/8, $0x8040201008040201
GLOBL byteBits<>(SB), RODATA|NOPTR, $8

#define ADD_WEIGHT(wordOffset, sumOffset) \
	VPBROADCASTD wordOffset(SI), Y3; \
	VPSHUFB Y1, Y3, Y3; \
	VPAND Y2, Y3, Y3; \
	VPCMPEQB Y2, Y3, Y3; \
	VPAND Y0, Y3, Y3; \
	VPADDUSB sumOffset(DI), Y3, Y3; \
	VMOVDQU Y3, sumOffset(DI)

TEXT ·addWeightAVX2(SB), NOSPLIT, $0-25
	MOVQ sums+0(FP), DI
	MOVQ words+8(FP), SI
	MOVQ wordCount+16(FP), CX
	MOVBLZX weight+24(FP), AX
	VMOVD AX, X0
	VPBROADCASTB X0, Y0
	VMOVDQU byteIndexes<>(SB), Y1
	VPBROADCASTQ byteBits<>(SB), Y2

loop:
	PREFETCHT0 AHEAD(SI)
	ADD_WEIGHT(0, 0)
	ADD_WEIGHT(4, 32)
	ADDQ $8, SI
	ADDQ $64, DI
	DECQ CX
	JNZ  loop
	VZEROUPPER
	RET

#define KEEP_AT_LEAST(wordOffset, sumOffset) \
	VPMINUB sumOffset(SI), Y0, Y1; \
	VPCMPEQB Y0, Y1, Y1; \
	VPMOVMSKB Y1, AX; \
	ANDL AX, wordOffset(DI)

TEXT ·keepAtLeastAVX2(SB), NOSPLIT, $0-25
	MOVQ words+0(FP), DI
	MOVQ sums+8(FP), SI
	MOVQ wordCount+16(FP), CX
	MOVBLZX minimum+24(FP), AX
	VMOVD AX, X0
	VPBROADCASTB X0, Y0

loop:
	KEEP_AT_LEAST(0, 0)
	KEEP_AT_LEAST(4, 32)
	ADDQ $8, DI
	ADDQ $64, SI
	DECQ CX
	JNZ  loop
	VZEROUPPER
	RET

TEXT ·addWeightAVX512(SB), NOSPLIT, $0-25
	MOVQ sums+0(FP), DI
	MOVQ words+8(FP), SI
	MOVQ wordCount+16(FP), CX
	MOVBLZX weight+24(FP), AX
	VPBROADCASTB AX, Z0

loop:
	PREFETCHT0 AHEAD(SI)
	KMOVQ (SI), K1
	VMOVDQU8 (DI), Z1
	VPADDUSB Z0, Z1, K1, Z1
	VMOVDQU8 Z1, (DI)
	ADDQ $8, SI
	ADDQ $64, DI
	DECQ CX
	JNZ  loop
	VZEROUPPER
	RET

#define NOT_LESS $5

TEXT ·keepAtLeastAVX512(SB), NOSPLIT, $0-25
	MOVQ words+0(FP), DI
	MOVQ sums+8(FP), SI
	MOVQ wordCount+16(FP), CX
	MOVBLZX minimum+24(FP), AX
	VPBROADCASTB AX, Z0

loop:
	VMOVDQU8 (SI), Z1
	KMOVQ (DI), K1
	VPCMPUB NOT_LESS, Z0, Z1, K1, K2
	KMOVQ K2, (DI)
	ADDQ $8, DI
	ADDQ $64, SI
	DECQ CX
	JNZ  loop
	VZEROUPPER
	RET
