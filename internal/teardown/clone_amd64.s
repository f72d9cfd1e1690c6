#include "textflag.h"

#define SYS_read        0
#define SYS_dup2        33
#define SYS_clone       56
#define SYS_exit        60
#define SYS_prctl       157
#define SYS_close_range 436
#define CLONE_VM        0x100
#define PR_SET_NAME     15

// The holder has no stack of its own, so it uses only registers.
TEXT ·cloneHolder(SB), NOSPLIT, $0-32
	MOVQ pipeReader+0(FP), R12
	MOVQ lock+8(FP), R13
	MOVQ name+16(FP), BX
	MOVQ $CLONE_VM, DI
	XORL SI, SI
	XORL DX, DX
	XORL R10, R10
	XORL R8, R8
	MOVQ $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JEQ  holder
	MOVQ AX, ret+24(FP)
	RET

holder:
	MOVQ $PR_SET_NAME, DI
	MOVQ BX, SI
	MOVQ $SYS_prctl, AX
	SYSCALL

	// pipeReader becomes descriptor 0, and lock descriptor 1.
	MOVQ R12, DI
	XORL SI, SI
	MOVQ $SYS_dup2, AX
	SYSCALL
	MOVQ R13, DI
	MOVQ $1, SI
	MOVQ $SYS_dup2, AX
	SYSCALL

	// Before Linux 5.9 this fails, and the exit closes the other descriptors.
	MOVQ $2, DI
	MOVL $0xffffffff, SI
	MOVQ $SYS_close_range, AX
	SYSCALL
	TESTQ AX, AX
	JNE  exit

	// Nothing is written to the pipe, so the read needs no buffer.
	XORL DI, DI
	XORL SI, SI
	MOVQ $1, DX
	MOVQ $SYS_read, AX
	SYSCALL

exit:
	XORL DI, DI
	MOVQ $SYS_exit, AX
	SYSCALL
	JMP  exit
