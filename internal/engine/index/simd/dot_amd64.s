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
