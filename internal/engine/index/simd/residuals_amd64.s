#include "textflag.h"

// REDUCE leaves the result of operation over all lanes of Y0 in each lane of X0.
#define REDUCE(operation) \
	VEXTRACTF128 $1, Y0, X1; \
	operation    X1, X0, X0; \
	VPSHUFD      $0x4e, X0, X1; \
	operation    X1, X0, X0; \
	VPSHUFD      $0xb1, X0, X1; \
	operation    X1, X0, X0

#define BROADCAST(bits, low, lanes) \
	MOVL         $bits, AX; \
	VMOVD        AX, low; \
	VPBROADCASTD low, lanes

// func computeResidualsAVX2(residuals *float32, left, right *byte, factors *float32, count int, leftScale, rightScale float32) float32
TEXT ·computeResidualsAVX2(SB), NOSPLIT, $0-52
	MOVQ         residuals+0(FP), DI
	MOVQ         left+8(FP), SI
	MOVQ         right+16(FP), DX
	MOVQ         factors+24(FP), BX
	MOVQ         count+32(FP), CX
	VBROADCASTSS leftScale+40(FP), Y8
	VBROADCASTSS rightScale+44(FP), Y9
	VXORPS       Y0, Y0, Y0

step:
	VPMOVSXBD -8(SI)(CX*1), Y1
	VPMOVSXBD -8(DX)(CX*1), Y2
	VCVTDQ2PS Y1, Y1
	VCVTDQ2PS Y2, Y2
	VMULPS    Y8, Y1, Y1
	VMULPS    Y9, Y2, Y2
	VSUBPS    Y2, Y1, Y1
	VMULPS    -32(BX)(CX*4), Y1, Y1
	VMOVUPS   Y1, -32(DI)(CX*4)
	VMULPS    Y1, Y1, Y1
	VADDPS    Y1, Y0, Y0
	SUBQ      $8, CX
	JNZ       step

	REDUCE(VADDPS)
	VMOVSS X0, ret+48(FP)
	VZEROUPPER
	RET

// func roundToCodesAVX2(codes *uint8, residuals *float32, count int, factor float32) float32
TEXT ·roundToCodesAVX2(SB), NOSPLIT, $0-36
	MOVQ         codes+0(FP), DI
	MOVQ         residuals+8(FP), SI
	MOVQ         count+16(FP), CX
	VBROADCASTSS factor+24(FP), Y8
	BROADCAST(0x40000000, X9, Y9)   // CodeCenter + 0.5
	BROADCAST(0x3fc00000, X10, Y10) // CodeCenter
	BROADCAST(3, X11, Y11)          // MaxCode
	VPXOR        Y12, Y12, Y12
	VXORPS       Y0, Y0, Y0

step:
	VMOVUPS      -32(SI)(CX*4), Y1
	VMULPS       Y8, Y1, Y2
	VADDPS       Y9, Y2, Y2
	VCVTTPS2DQ   Y2, Y2
	VPMAXSD      Y12, Y2, Y2
	VPMINSD      Y11, Y2, Y2
	VEXTRACTI128 $1, Y2, X3
	VPACKSSDW    X3, X2, X3
	VPACKUSWB    X3, X3, X3
	VMOVQ        X3, -8(DI)(CX*1)
	VCVTDQ2PS    Y2, Y2
	VSUBPS       Y10, Y2, Y2
	VMULPS       Y1, Y2, Y2
	VADDPS       Y2, Y0, Y0
	SUBQ         $8, CX
	JNZ          step

	REDUCE(VADDPS)
	VMOVSS X0, ret+32(FP)
	VZEROUPPER
	RET

// The first loop finds the product, and the second its index.

// func findLargestProductAVX2(dots *int32, scales *float32, count int) (index int, product float32)
TEXT ·findLargestProductAVX2(SB), NOSPLIT, $0-36
	MOVQ      dots+0(FP), SI
	MOVQ      scales+8(FP), DI
	MOVQ      count+16(FP), DX
	MOVQ      DX, CX
	VCVTDQ2PS (SI), Y0
	VMULPS    (DI), Y0, Y0

maximize:
	VCVTDQ2PS -32(SI)(CX*4), Y1
	VMULPS    -32(DI)(CX*4), Y1, Y1
	VMAXPS    Y1, Y0, Y0
	SUBQ      $8, CX
	JNZ       maximize

	REDUCE(VMAXPS)
	VMOVSS       X0, product+32(FP)
	VBROADCASTSS X0, Y0

locate:
	VCVTDQ2PS (SI)(CX*4), Y1
	VMULPS    (DI)(CX*4), Y1, Y1
	VCMPPS    $0x08, Y0, Y1, Y1 // Equal or unordered, so that the loop ends.
	VMOVMSKPS Y1, AX
	ADDQ      $8, CX
	TESTL     AX, AX
	JZ        locate

	BSFL AX, AX
	LEAQ -8(CX)(AX*1), AX
	MOVQ AX, index+24(FP)
	VZEROUPPER
	RET
