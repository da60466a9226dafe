#include "textflag.h"

// Each of the four codes of a byte is masked where it is, and has a sum of its own, which is shifted once at the end.
#define ADD_CODES(mask, offset, sums) \
	VPANDD        mask, Z4, Z5; \
	VPDPBUSD.BCST offset(R8), Z5, sums

// func selectCodesVNNI(estimates *float32, masks *uint16, blocks *byte, blockCount, rowCount int, query *byte, offset, minimum float32)
TEXT ·selectCodesVNNI(SB), NOSPLIT, $0-56
	MOVQ         estimates+0(FP), DI
	MOVQ         masks+8(FP), BX
	MOVQ         blocks+16(FP), SI
	MOVQ         blockCount+24(FP), CX
	VBROADCASTSS offset+48(FP), Z10
	VBROADCASTSS minimum+52(FP), Z11
	MOVL         $0x03030303, AX
	VPBROADCASTD AX, Z12
	VPSLLD       $2, Z12, Z13
	VPSLLD       $4, Z12, Z14
	VPSLLD       $6, Z12, Z15

block:
	MOVQ   rowCount+32(FP), DX
	MOVQ   query+40(FP), R8
	VPXORD Z0, Z0, Z0
	VPXORD Z1, Z1, Z1
	VPXORD Z2, Z2, Z2
	VPXORD Z3, Z3, Z3

row:
	VMOVDQU32  (SI), Z4
	ADD_CODES(Z12, 0, Z0)
	ADD_CODES(Z13, 4, Z1)
	ADD_CODES(Z14, 8, Z2)
	ADD_CODES(Z15, 12, Z3)
	ADDQ       $64, SI
	ADDQ       $16, R8
	DECQ       DX
	JNZ        row

	VPSRAD     $2, Z1, Z1
	VPSRAD     $4, Z2, Z2
	VPSRAD     $6, Z3, Z3
	VPADDD     Z1, Z0, Z0
	VPADDD     Z3, Z2, Z2
	VPADDD     Z2, Z0, Z0
	VCVTDQ2PS  Z0, Z0
	VADDPS     Z10, Z0, Z0
	VMULPS     (SI), Z0, Z0
	VMOVUPS    Z0, (DI)
	VCMPPS     $0x1d, Z11, Z0, K1 // Greater or equal.
	KMOVW      K1, (BX)
	ADDQ       $128, SI
	ADDQ       $64, DI
	ADDQ       $2, BX
	DECQ       CX
	JNZ        block
	VZEROUPPER
	RET

// The products of one row fit in 16 bits.
#define MULTIPLY_CODES(shift, factors) \
	VPSRLW     $shift, Y2, Y4; \
	VPAND      Y12, Y4, Y4; \
	VPMADDUBSW factors, Y4, Y4; \
	VPADDW     Y4, Y3, Y3

#define ADD_HALF_ROW(offset, sums) \
	VMOVDQU    offset(SI), Y2; \
	VPAND      Y12, Y2, Y3; \
	VPMADDUBSW Y6, Y3, Y3; \
	MULTIPLY_CODES(2, Y7); \
	MULTIPLY_CODES(4, Y8); \
	MULTIPLY_CODES(6, Y9); \
	VPMADDWD   Y15, Y3, Y3; \
	VPADDD     Y3, sums, sums

#define STORE_HALF(half, sums) \
	VCVTDQ2PS sums, sums; \
	VADDPS    Y10, sums, sums; \
	VMULPS    (32*half)(SI), sums, sums; \
	VMOVUPS   sums, (32*half)(DI); \
	VCMPPS    $0x1d, Y11, sums, sums; \
	VMOVMSKPS sums, AX; \
	MOVB      AX, half(BX)

// func selectCodesAVX2(estimates *float32, masks *uint16, blocks *byte, blockCount, rowCount int, query *byte, offset, minimum float32)
TEXT ·selectCodesAVX2(SB), NOSPLIT, $0-56
	MOVQ         estimates+0(FP), DI
	MOVQ         masks+8(FP), BX
	MOVQ         blocks+16(FP), SI
	MOVQ         blockCount+24(FP), CX
	VBROADCASTSS offset+48(FP), Y10
	VBROADCASTSS minimum+52(FP), Y11
	MOVL         $0x03030303, AX
	VMOVD        AX, X12
	VPBROADCASTD X12, Y12
	VPCMPEQW     Y15, Y15, Y15
	VPSRLW       $15, Y15, Y15

block:
	MOVQ  rowCount+32(FP), DX
	MOVQ  query+40(FP), R8
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1

row:
	VPBROADCASTD (R8), Y6
	VPBROADCASTD 4(R8), Y7
	VPBROADCASTD 8(R8), Y8
	VPBROADCASTD 12(R8), Y9
	ADD_HALF_ROW(0, Y0)
	ADD_HALF_ROW(32, Y1)
	ADDQ         $64, SI
	ADDQ         $16, R8
	DECQ         DX
	JNZ          row

	STORE_HALF(0, Y0)
	STORE_HALF(1, Y1)
	ADDQ       $128, SI
	ADDQ       $64, DI
	ADDQ       $2, BX
	DECQ       CX
	JNZ        block
	VZEROUPPER
	RET
