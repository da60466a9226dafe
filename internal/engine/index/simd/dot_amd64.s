#include "textflag.h"

// VPMADDUBSW multiplies unsigned by signed bytes, so the sign of each left byte moves to the right one.
// A sum of two products is at most 2 * 127 * 127, and does not saturate.

// func computeDotAVX2(left, right *byte, count int) int32
TEXT ·computeDotAVX2(SB), NOSPLIT, $0-28
	MOVQ     left+0(FP), SI
	MOVQ     right+8(FP), DI
	MOVQ     count+16(FP), CX
	VPCMPEQW Y15, Y15, Y15
	VPSRLW   $15, Y15, Y15
	VPXOR    Y0, Y0, Y0

step:
	VMOVDQU    -32(SI)(CX*1), Y1
	VMOVDQU    -32(DI)(CX*1), Y2
	VPSIGNB    Y1, Y2, Y2
	VPABSB     Y1, Y1
	VPMADDUBSW Y2, Y1, Y1
	VPMADDWD   Y15, Y1, Y1
	VPADDD     Y1, Y0, Y0
	SUBQ       $32, CX
	JNZ        step

	VEXTRACTI128 $1, Y0, X1
	VPADDD       X1, X0, X0
	VPSHUFD      $0x4e, X0, X1
	VPADDD       X1, X0, X0
	VPSHUFD      $0xb1, X0, X1
	VPADDD       X1, X0, X0
	VMOVD        X0, AX
	MOVL         AX, ret+24(FP)
	VZEROUPPER
	RET

// VPDPBUSD also multiplies unsigned by signed bytes. Flipping the top bit adds 128 to each stored byte, which bias subtracts again.
#define ADD_ROW(index, sums) \
	PREFETCHT0    (2048+64*index)(SI); \
	VPXORD        (64*index)(SI), Z15, Z4; \
	VPDPBUSD.BCST (4*index)(R8), Z4, sums

// func computeDotsVNNI(dots *int32, blocks *byte, blockCount, rowCount int, query *byte, bias int32)
TEXT ·computeDotsVNNI(SB), NOSPLIT, $0-44
	MOVQ         dots+0(FP), DI
	MOVQ         blocks+8(FP), SI
	MOVQ         blockCount+16(FP), CX
	MOVL         $0x80808080, AX
	VPBROADCASTD AX, Z15
	MOVL         bias+40(FP), AX

block:
	MOVQ         rowCount+24(FP), DX
	MOVQ         query+32(FP), R8
	VPBROADCASTD AX, Z0
	VPXORD       Z1, Z1, Z1
	VPXORD       Z2, Z2, Z2
	VPXORD       Z3, Z3, Z3
	CMPQ         DX, $4
	JLT          oneRow

fourRows:
	ADD_ROW(0, Z0)
	ADD_ROW(1, Z1)
	ADD_ROW(2, Z2)
	ADD_ROW(3, Z3)
	ADDQ  $256, SI
	ADDQ  $16, R8
	SUBQ  $4, DX
	CMPQ  DX, $4
	JGE   fourRows
	TESTQ DX, DX
	JZ    store

oneRow:
	ADD_ROW(0, Z0)
	ADDQ $64, SI
	ADDQ $4, R8
	DECQ DX
	JNZ  oneRow

store:
	VPADDD    Z1, Z0, Z0
	VPADDD    Z3, Z2, Z2
	VPADDD    Z2, Z0, Z0
	VMOVDQU32 Z0, (DI)
	ADDQ      $64, DI
	DECQ      CX
	JNZ       block
	VZEROUPPER
	RET

#define ADD_HALF_ROW(offset, sums) \
	VMOVDQU    offset(SI), Y4; \
	VPSIGNB    Y2, Y4, Y4; \
	VPMADDUBSW Y4, Y3, Y4; \
	VPMADDWD   Y15, Y4, Y4; \
	VPADDD     Y4, sums, sums

// func computeDotsAVX2(dots *int32, blocks *byte, blockCount, rowCount int, query, magnitudes *byte)
TEXT ·computeDotsAVX2(SB), NOSPLIT, $0-48
	MOVQ     dots+0(FP), DI
	MOVQ     blocks+8(FP), SI
	MOVQ     blockCount+16(FP), CX
	MOVQ     rowCount+24(FP), BX
	MOVQ     query+32(FP), R8
	MOVQ     magnitudes+40(FP), R9
	VPCMPEQW Y15, Y15, Y15
	VPSRLW   $15, Y15, Y15

block:
	XORQ  DX, DX
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1

row:
	PREFETCHT0   2048(SI)
	VPBROADCASTD (R8)(DX*4), Y2
	VPBROADCASTD (R9)(DX*4), Y3
	ADD_HALF_ROW(0, Y0)
	ADD_HALF_ROW(32, Y1)
	ADDQ         $64, SI
	INCQ         DX
	CMPQ         DX, BX
	JLT          row

	VMOVDQU Y0, (DI)
	VMOVDQU Y1, 32(DI)
	ADDQ    $64, DI
	DECQ    CX
	JNZ     block
	VZEROUPPER
	RET
