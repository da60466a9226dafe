#include "textflag.h"
#include "go_asm.h"

TEXT ·takePostings(SB), NOSPLIT, $0-112
	MOVQ tree_base+0(FP), R8
	MOVQ tree_len+8(FP), R9
	SHRQ $1, R9 // The position of the first leaf.
	MOVQ cursors_base+24(FP), R10
	MOVQ matches_base+48(FP), R11
	MOVQ idKeys_base+72(FP), R12
	MOVQ 8(R8), AX // The key of the root.
	XORQ R13, R13 // count

next:
	CMPQ R13, matches_len+56(FP)
	JGE  done
	CMPQ AX, lowestKey+96(FP)
	JLT  done
	MOVQ AX, CX
	ANDQ $(const_maxListCount-1), CX
	LEAQ (CX)(CX*1), DX
	LEAQ (R10)(DX*8), DX // The cursor.
	MOVQ listCursor_next(DX), SI
	MOVSD (posting__size+posting_bound)(SI), X0
	ADDSD listCursor_boost(DX), X0
	ADDQ $posting__size, listCursor_next(DX)
	PREFETCHT0 192(SI)

	MOVL posting_bound(SI), BX
	ANDL $const_blockIndexMask, BX
	MOVL BX, match_block(R11)(R13*8)
	MOVL CX, match_listIndex(R11)(R13*8)
	MOVQ posting_idKey(SI), BX
	MOVQ BX, (R12)(R13*8)
	INCQ R13

	// newMergeKey
	MOVQ X0, AX
	MOVQ AX, BX
	SARQ $63, BX
	SHRQ $1, BX
	XORQ BX, AX
	ANDQ $-const_maxListCount, AX
	ORQ  CX, AX

	ADDQ R9, CX
	CMPQ CX, $1
	JLE  next

level:
	MOVQ AX, (R8)(CX*8)
	XORQ $1, CX
	MOVQ (R8)(CX*8), BX
	CMPQ BX, AX
	CMOVQGT BX, AX
	SHRQ $1, CX
	CMPQ CX, $1
	JGT  level
	JMP  next

done:
	MOVQ AX, 8(R8)
	MOVQ R13, count+104(FP)
	RET
