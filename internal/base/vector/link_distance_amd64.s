#include "textflag.h"

#define ADD_SQUARES(offset, distances, norms) \
	VMOVUPS     offset(DI)(BX*4), Y8 \
	VSUBPS      offset(SI)(BX*4), Y8, Y9 \
	VFMADD231PS Y8, Y8, norms \
	VFMADD231PS Y9, Y9, distances

TEXT ·sumLinkSquaresSIMD(SB), NOSPLIT, $0-64
	MOVQ    a_base+0(FP), SI
	MOVQ    a_len+8(FP), CX
	MOVQ    b_base+24(FP), DI
	MOVL    $0, squaredDistance+48(FP)
	MOVL    $0, squaredNorm+52(FP)
	MOVBQZX ·hasAVX2(SB), AX
	IMULQ   AX, CX
	XORQ    BX, BX
	ANDQ    $-32, CX
	MOVQ    CX, done+56(FP)
	JZ      done
	VXORPS  Y0, Y0, Y0
	VXORPS  Y1, Y1, Y1
	VXORPS  Y2, Y2, Y2
	VXORPS  Y3, Y3, Y3
	VXORPS  Y4, Y4, Y4
	VXORPS  Y5, Y5, Y5
	VXORPS  Y6, Y6, Y6
	VXORPS  Y7, Y7, Y7

next:
	ADD_SQUARES(0, Y0, Y4)
	ADD_SQUARES(32, Y1, Y5)
	ADD_SQUARES(64, Y2, Y6)
	ADD_SQUARES(96, Y3, Y7)
	ADDQ $32, BX
	CMPQ BX, CX
	JB   next
	VADDPS  Y1, Y0, Y0
	VADDPS  Y3, Y2, Y2
	VADDPS  Y5, Y4, Y4
	VADDPS  Y7, Y6, Y6
	VADDPS  Y2, Y0, Y0
	VADDPS  Y6, Y4, Y4
	VHADDPS Y4, Y0, Y0
	VHADDPS Y0, Y0, Y0
	VEXTRACTF128 $1, Y0, X1
	VADDPS  X1, X0, X0
	VMOVSS  X0, squaredDistance+48(FP)
	VMOVSHDUP X0, X0
	VMOVSS  X0, squaredNorm+52(FP)
	VZEROUPPER

done:
	RET
