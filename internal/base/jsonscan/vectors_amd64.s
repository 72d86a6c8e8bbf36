#include "go_asm.h"
#include "textflag.h"

// A mask has one bit for each byte of a step, with the first byte lowest. A mask that is shifted left has
// the carry for the next step in bit 32.

#define BROADCAST(character, low, vector) \
	MOVL         $character, DX; \
	VMOVD        DX, low;        \
	VPBROADCASTB low, vector

// MATCH sets mask to the bytes of source that equal those of pattern. It overwrites Y14.
#define MATCH(source, pattern, mask) \
	VPCMPEQB  source, pattern, Y14; \
	VPMOVMSKB Y14, mask

// COUNT_WORDS adds the starts of words to BX. DX is the mask of white space, and R8 its carry.
#define COUNT_WORDS \
	LEAQ    (R8)(DX*2), R8; \
	NOTL    DX;             \
	ANDL    R8, DX;         \
	POPCNTL DX, DX;         \
	ADDQ    DX, BX;         \
	SHRQ    $32, R8

// spaceEscapes has r, t and n at the indexes of their low 4 bits. No other entry equals a byte that selects it.
DATA spaceEscapes<>+0(SB)/8, $0xffffff74ff72ffff
DATA spaceEscapes<>+8(SB)/8, $0xff6effffffffffff
GLOBL spaceEscapes<>(SB), RODATA|NOPTR, $16

// func skipTextVectors(text string, followsSpace, isJSON bool, run *TextRun)
TEXT ·skipTextVectors(SB), NOSPLIT, $0-32
	MOVQ    text_base+0(FP), SI
	MOVQ    text_len+8(FP), CX
	SUBQ    $33, CX                 // the highest ByteCount at which a step and the next byte fit
	MOVBLZX followsSpace+16(FP), R8 // the carry of white space
	XORL    AX, AX                  // ByteCount
	XORL    BX, BX                  // WordCount
	XORL    DI, DI                  // EscapeCount
	XORL    R13, R13                // ContinuationCount
	XORL    R14, R14                // CJKCount
	XORL    R9, R9                  // the carry of backslashes
	XORL    R10, R10                // the carry of the backslashes of white space
	BROADCAST(0x20, X0, Y0)
	BROADCAST(0x22, X1, Y1)
	BROADCAST(0x5c, X2, Y2)

	// Printable ASCII without quotes and backslashes, such as encoded media, needs a third of the instructions.
plain:
	CMPQ      AX, CX
	JGT       done
	VMOVDQU   (SI)(AX*1), Y4
	VPCMPGTB  Y4, Y0, Y5 // As signed bytes, those above 0x7f are below the space, like the control characters.
	VPCMPEQB  Y4, Y1, Y6
	VPCMPEQB  Y4, Y2, Y7
	VPOR      Y5, Y6, Y5
	VPOR      Y5, Y7, Y5
	VPMOVMSKB Y5, DX
	TESTL     DX, DX
	JNZ       mixed
	MATCH(Y4, Y0, DX)
	COUNT_WORDS
	ADDQ      $32, AX
	JMP       plain

mixed:
	CMPB           isJSON+17(FP), $0
	JEQ            done
	VBROADCASTI128 spaceEscapes<>(SB), Y3
	BROADCAST(0x1f, X7, Y7)
	BROADCAST(0xc0, X8, Y8)
	BROADCAST(0xe3, X9, Y9)   // the first byte of FirstCJK
	BROADCAST(0x0a, X10, Y10) // its distance to that of LastCJK

loop:
	VMOVDQU (SI)(AX*1), Y4
	VMOVDQU 1(SI)(AX*1), Y5 // the next bytes
	MATCH(Y4, Y2, R11)      // backslashes
	VPSHUFB Y5, Y3, Y6
	MATCH(Y5, Y6, R12)
	ANDL    R11, R12        // the backslashes of white space

	// Stop at any other backslash than those and those of quotes. No backslash is then itself escaped.
	MATCH(Y5, Y1, DX)
	ORL  R12, DX
	NOTL DX
	ANDL R11, DX
	JNZ  done

	// Stop at a quote that follows no backslash.
	LEAQ (R9)(R11*2), R9
	MATCH(Y4, Y1, DX)
	ORL  R9, DX
	CMPL DX, R9
	JNE  done
	SHRQ $32, R9

	// Stop at a control character.
	VPMINUB Y4, Y7, Y6
	MATCH(Y4, Y6, DX)
	TESTL   DX, DX
	JNZ     done

	MATCH(Y4, Y0, DX)
	LEAQ    (R10)(R12*2), R10
	ORL     R12, DX
	ORL     R10, DX           // white space, with both bytes of an escape sequence
	SHRQ    $32, R10
	COUNT_WORDS
	POPCNTL R11, R11
	ADDQ    R11, DI

	VPCMPGTB  Y4, Y8, Y6 // As signed bytes, only the continuation bytes are below 0xc0.
	VPMOVMSKB Y6, DX
	POPCNTL   DX, DX
	ADDQ      DX, R13
	VPSUBB    Y9, Y4, Y4
	VPMINUB   Y10, Y4, Y6
	MATCH(Y4, Y6, DX)
	POPCNTL   DX, DX
	ADDQ      DX, R14

	ADDQ $32, AX
	CMPQ AX, CX
	JLE  loop

done:
	VZEROUPPER
	MOVQ run+24(FP), DX
	MOVQ AX, TextRun_ByteCount(DX)
	MOVQ BX, TextRun_WordCount(DX)
	MOVQ DI, TextRun_EscapeCount(DX)
	MOVQ R13, TextRun_ContinuationCount(DX)
	MOVQ R14, TextRun_CJKCount(DX)
	RET

// func skipFractionVectors(text string) (byteCount int)
TEXT ·skipFractionVectors(SB), NOSPLIT, $0-24
	MOVQ text_base+0(FP), SI
	MOVQ text_len+8(FP), CX
	SUBQ $32, CX             // the highest byteCount at which a step fits
	XORL AX, AX              // byteCount
	MOVL $1, R8              // the carry of commas
	XORL R9, R9              // the carry of signs
	XORL R10, R10            // the carry of integer digits
	XORL R11, R11            // the carry of points
	BROADCAST(0x2c, X0, Y0)
	BROADCAST(0x2d, X1, Y1)
	BROADCAST(0x2e, X2, Y2)
	BROADCAST(0x30, X3, Y3)
	BROADCAST(9, X4, Y4)

loop:
	CMPQ       AX, CX
	JGT        done
	PREFETCHT0 2048(SI)(AX*1)
	VMOVDQU    (SI)(AX*1), Y5
	MATCH(Y5, Y0, BX)         // commas
	MATCH(Y5, Y1, DI)         // signs
	MATCH(Y5, Y2, R12)        // points
	VPSUBB     Y3, Y5, Y5
	VPMINUB    Y4, Y5, Y6
	MATCH(Y5, Y6, R13)        // digits
	LEAQ       (R8)(BX*2), R8 // the starts of elements

	// Each byte is a digit, a comma, a point, or a sign that starts an element.
	MOVL DI, DX
	ANDL R8, DX
	ORL  R13, DX
	ORL  BX, DX
	ORL  R12, DX
	INCL DX
	JNZ  done

	// The integer digit follows the sign, or else starts the element. A point follows it, and no other byte.
	LEAQ (R9)(DI*2), R9
	XORL R8, DI
	ORL  R9, DI
	LEAQ (R10)(DI*2), R10
	CMPL R10, R12
	JNE  done

	// That byte and the one after a point are digits.
	LEAQ (R11)(R12*2), R11
	ORL  R11, DI
	ORL  R13, DI
	CMPL DI, R13
	JNE  done

	SHRQ $32, R8
	SHRQ $32, R9
	SHRQ $32, R10
	SHRQ $32, R11
	ADDQ $32, AX
	JMP  loop

done:
	VZEROUPPER
	MOVQ AX, byteCount+16(FP)
	RET
