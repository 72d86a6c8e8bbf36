#include "textflag.h"

// func loadLines(start unsafe.Pointer, length uintptr)
TEXT ·loadLines(SB), NOSPLIT, $0-16
	MOVD start+0(FP), R0
	MOVD length+8(FP), R1
	ADD  R0, R1
	SUB  $1, R1

loop:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  loop
	PRFM (R1), PLDL1KEEP
	RET
