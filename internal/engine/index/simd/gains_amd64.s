#include "textflag.h"

// LOAD_HALVES loads the lower (0x88) or upper (0xdd) halves of eight 64-bit integers, in order.
#define LOAD_HALVES(selector, address, halves) \
	VMOVUPS (address), halves; \
	VSHUFPS $selector, 32(address), halves, halves; \
	VPERMPD $0xd8, halves, halves

// func selectGainsAVX2(passes *uint8, stepCount int, filter *GainFilter, columns unsafe.Pointer)
TEXT ·selectGainsAVX2(SB), NOSPLIT, $0-32
	MOVQ         passes+0(FP), DI
	MOVQ         stepCount+8(FP), CX
	MOVQ         filter+16(FP), AX
	VMOVSD       (AX), X8
	VBROADCASTSS 8(AX), Y9
	VBROADCASTSS 12(AX), Y10
	VBROADCASTSS 16(AX), Y11
	VBROADCASTSS 20(AX), Y12
	VXORPS       Y13, Y13, Y13
	VSUBPS       Y11, Y13, Y14
	MOVQ         columns+24(FP), AX
	MOVQ         (AX), SI
	MOVQ         24(AX), R8
	MOVQ         48(AX), R9
	MOVQ         72(AX), R10
	MOVQ         96(AX), R11
	MOVQ         120(AX), R12
	XORQ         BX, BX

step:
	VSUBSD       (SI), X8, X0
	VCVTSD2SS    X0, X0, X0
	VBROADCASTSS X0, Y0
	VCVTDQ2PS    (R8)(BX*1), Y1
	VMOVUPS      (R9)(BX*1), Y2
	VMULPS       Y2, Y1, Y1
	VMULPS       Y9, Y1, Y1
	VSUBPS       (R10)(BX*1), Y1, Y1
	LOAD_HALVES(0xdd, R12, Y3)
	VCVTDQ2PS    Y3, Y3
	VMAXPS       Y14, Y3, Y3
	VMINPS       Y11, Y3, Y3
	VMULPS       Y10, Y3, Y3
	VADDPS       Y3, Y1, Y1
	VCMPPS       $0x11, Y0, Y1, Y1  // Less.
	VCMPPS       $0x04, Y13, Y2, Y2 // Not equal.
	LOAD_HALVES(0x88, R11, Y4)
	VPAND        Y12, Y4, Y4
	VPCMPEQD     Y13, Y4, Y4
	VANDPS       Y2, Y1, Y1
	VANDPS       Y4, Y1, Y1
	VMOVMSKPS    Y1, AX
	NOTL         AX
	MOVB         AX, (DI)
	INCQ         DI
	ADDQ         $8, SI
	ADDQ         $32, BX
	ADDQ         $64, R11
	ADDQ         $64, R12
	DECQ         CX
	JNZ          step
	VZEROUPPER
	RET
