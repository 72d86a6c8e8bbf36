#include "textflag.h"

// func loadLines(start unsafe.Pointer, length uintptr)
TEXT ·loadLines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ length+8(FP), BX
	LEAQ -1(AX)(BX*1), BX

	// The count of iterations depends on length alone, so the branch is predictable.
loop:
	PREFETCHT0 (AX)
	ADDQ $64, AX
	CMPQ AX, BX
	JB   loop
	PREFETCHT0 (BX)
	RET
