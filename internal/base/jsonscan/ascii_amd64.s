#include "textflag.h"

#define BROADCAST(character, low, vector) \
	MOVL         $character, DX; \
	VMOVD        DX, low;        \
	VPBROADCASTB low, vector

// func skipASCIIVectors(text string) (byteCount, wordCount int)
TEXT ·skipASCIIVectors(SB), NOSPLIT, $0-32
	MOVQ text_base+0(FP), SI
	MOVQ text_len+8(FP), CX
	SUBQ $33, CX             // the highest byteCount at which a vector still fits
	XORL AX, AX              // byteCount
	XORL BX, BX              // wordCount
	BROADCAST(0x20, X0, Y0)
	BROADCAST(0x22, X1, Y1)
	BROADCAST(0x5c, X2, Y2)

loop:
	CMPQ      AX, CX
	JGT       done
	VMOVDQU   1(SI)(AX*1), Y3
	VPCMPGTB  Y3, Y0, Y4         // As signed bytes, those above 0x7f are below the space too.
	VPCMPEQB  Y3, Y1, Y5
	VPCMPEQB  Y3, Y2, Y6
	VPOR      Y4, Y5, Y4
	VPOR      Y4, Y6, Y4
	VPMOVMSKB Y4, DX
	TESTL     DX, DX
	JNZ       done
	VPCMPEQB  (SI)(AX*1), Y0, Y4 // The previous byte is a space.
	VPCMPEQB  Y3, Y0, Y5
	VPANDN    Y4, Y5, Y4
	VPMOVMSKB Y4, DX
	POPCNTL   DX, DX
	ADDQ      DX, BX
	ADDQ      $32, AX
	JMP       loop

done:
	VZEROUPPER
	MOVQ AX, byteCount+16(FP)
	MOVQ BX, wordCount+24(FP)
	RET
