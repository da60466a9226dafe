#include "textflag.h"

#define CONSTANT(name, value) DATA name<>+0(SB)/8, $value; DATA name<>+8(SB)/8, $value; DATA name<>+16(SB)/8, $value; DATA name<>+24(SB)/8, $value; GLOBL name<>(SB), RODATA|NOPTR, $32

CONSTANT(mantissaMask, 0x000FFFFFFFFFFFFF)
CONSTANT(twoTo52, 0x4330000000000000)
CONSTANT(biasedTwoTo52, 0x43300000000003FE) // 2^52 + 1022
CONSTANT(half, 0.5)
CONSTANT(one, 1.0)
CONSTANT(two, 2.0)
CONSTANT(halfSqrt2, 7.07106781186547524401e-01)
CONSTANT(ln2High, 0x3FE62E42FEE00000)
CONSTANT(ln2Low, 0x3DEA39EF35793C76)
CONSTANT(inverseLn2, 0x3FF71547652B82FE)
CONSTANT(l1, 0x3FE5555555555593)
CONSTANT(l2, 0x3FD999999997FA04)
CONSTANT(l3, 0x3FD2492494229359)
CONSTANT(l4, 0x3FCC71C51D8E78AF)
CONSTANT(l5, 0x3FC7466496CB03DE)
CONSTANT(l6, 0x3FC39A09D078C69F)
CONSTANT(l7, 0x3FC2F112DF3E5244)

// log2AVX2 performs the floating-point operations of math.Log2 and math.Log (the algorithm of FreeBSD's e_log.c) in their order.
TEXT ·log2AVX2(SB), NOSPLIT, $0-16
	MOVQ values+0(FP), DI
	MOVQ count+8(FP), CX

loop:
	VMOVDQU (DI), Y0
	VPSRLQ $52, Y0, Y1
	VPOR twoTo52<>(SB), Y1, Y1
	VSUBPD biasedTwoTo52<>(SB), Y1, Y1 // The exponent of math.Frexp.
	VPAND mantissaMask<>(SB), Y0, Y0
	VPOR half<>(SB), Y0, Y0            // Its fraction.

	VCMPPD $2, halfSqrt2<>(SB), Y0, Y2 // A fraction up to halfSqrt2 is doubled, and has k = -1.
	VANDPD Y2, Y0, Y3
	VADDPD Y3, Y0, Y0
	VSUBPD one<>(SB), Y0, Y0           // f
	VANDPD one<>(SB), Y2, Y2
	VXORPD Y3, Y3, Y3
	VSUBPD Y2, Y3, Y2                  // k
	VADDPD two<>(SB), Y0, Y3
	VDIVPD Y3, Y0, Y3                  // s = f / (2 + f)
	VMULPD Y3, Y3, Y4                  // s^2
	VMULPD Y4, Y4, Y5                  // s^4

	VMULPD l7<>(SB), Y5, Y6
	VADDPD l5<>(SB), Y6, Y6
	VMULPD Y5, Y6, Y6
	VADDPD l3<>(SB), Y6, Y6
	VMULPD Y5, Y6, Y6
	VADDPD l1<>(SB), Y6, Y6
	VMULPD Y6, Y4, Y4
	VMULPD l6<>(SB), Y5, Y6
	VADDPD l4<>(SB), Y6, Y6
	VMULPD Y5, Y6, Y6
	VADDPD l2<>(SB), Y6, Y6
	VMULPD Y6, Y5, Y5
	VADDPD Y5, Y4, Y4                  // R

	// k*ln2High - ((h - (s*(h+R) + k*ln2Low)) - f), where h = f*f/2.
	VMULPD half<>(SB), Y0, Y5
	VMULPD Y0, Y5, Y5
	VADDPD Y5, Y4, Y4
	VMULPD Y4, Y3, Y3
	VMULPD ln2Low<>(SB), Y2, Y4
	VADDPD Y4, Y3, Y3
	VSUBPD Y3, Y5, Y5
	VSUBPD Y0, Y5, Y5
	VMULPD ln2High<>(SB), Y2, Y2
	VSUBPD Y5, Y2, Y2

	VMULPD inverseLn2<>(SB), Y2, Y2
	VADDPD Y1, Y2, Y2
	VMOVDQU Y2, (DI)
	ADDQ $32, DI
	SUBQ $4, CX
	JG   loop
	VZEROUPPER
	RET
