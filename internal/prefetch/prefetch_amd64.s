#include "textflag.h"

// func loadRange(address unsafe.Pointer, length uintptr)
TEXT ·loadRange(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ length+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next_line:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         next_line
	RET
