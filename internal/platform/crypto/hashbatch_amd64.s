//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// SHA-256 (FIPS 180-4) of 16 messages, one in each 32-bit lane.
//
// Z0-Z7    working variables a to h
// Z8-Z10   temporaries
// Z11      byte order mask
// Z12-Z13  interleave indices
// Z16-Z31  the last 16 words of the message schedule
// K1       lanes whose message includes the current block

// Truth tables for VPTERNLOGD.
#define XOR3 $0x96
#define CHOOSE $0xca
#define MAJORITY $0xe8

#define LOAD_BLOCK(lane, w) \
	VMOVDQU32 (lane*const_laneSize)(SI), w; \
	VPSHUFB   Z11, w, w

// Interleaving the rows at distances 8, 4, 2 and 1 transposes a 16 x 16 matrix.
#define INTERLEAVE(x, y) \
	VMOVDQA32 x, Z8;      \
	VPERMT2D  y, Z12, x;  \
	VPERMT2D  Z8, Z13, y

// Sets Z8 to the XOR of two right rotations of x and a third rotation or shift.
#define SIGMA(x, first, second, THIRD_OPERATION, third) \
	VPRORD          $first, x, Z8;  \
	VPRORD          $second, x, Z9; \
	THIRD_OPERATION $third, x, Z10; \
	VPTERNLOGD      XOR3, Z10, Z9, Z8

#define ROUND(index, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*index)(AX), h, h; \
	VPADDD      w, h, h;             \
	VMOVDQA32   e, Z8;               \
	VPTERNLOGD  CHOOSE, g, f, Z8;    \
	VPADDD      Z8, h, h;            \
	SIGMA(e, 6, 11, VPRORD, 25);     \
	VPADDD      Z8, h, h;            \
	VPADDD      h, d, d;             \
	SIGMA(a, 2, 13, VPRORD, 22);     \
	VMOVDQA32   a, Z9;               \
	VPTERNLOGD  MAJORITY, c, b, Z9;  \
	VPADDD      Z9, Z8, Z8;          \
	VPADDD      Z8, h, h

// Replaces word t with word t+16. The other arguments are words t+1, t+9 and t+14.
#define SCHEDULE(w0, w1, w9, w14) \
	SIGMA(w1, 7, 18, VPSRLD, 3);    \
	VPADDD Z8, w0, w0;              \
	VPADDD w9, w0, w0;              \
	SIGMA(w14, 17, 19, VPSRLD, 10); \
	VPADDD Z8, w0, w0

#define INITIALIZE(word, x) \
	VPBROADCASTD initialState<>+(4*word)(SB), x; \
	VMOVDQU32    x, (64*word)(DI)

#define ACCUMULATE(word, x) \
	VPADDD    (64*word)(DI), x, x; \
	VMOVDQU32 x, K1, (64*word)(DI)

// func hashLanes(digests *[8][16]uint32, messages *[16][laneSize]byte, blockCounts *[16]uint32)
TEXT ·hashLanes(SB), NOSPLIT, $0-24
	MOVQ            digests+0(FP), DI
	MOVQ            messages+8(FP), SI
	MOVQ            blockCounts+16(FP), DX
	VBROADCASTI32X4 byteOrder<>(SB), Z11
	VPMOVZXBD       interleaveIndices<>+0(SB), Z12
	VPMOVZXBD       interleaveIndices<>+16(SB), Z13
	XORL            BX, BX // block index
	INITIALIZE(0, Z0); INITIALIZE(1, Z1); INITIALIZE(2, Z2); INITIALIZE(3, Z3)
	INITIALIZE(4, Z4); INITIALIZE(5, Z5); INITIALIZE(6, Z6); INITIALIZE(7, Z7)

nextBlock:
	VPBROADCASTD BX, Z8
	VPCMPUD      $1, (DX), Z8, K1 // block index < blockCounts[lane]
	KORTESTW     K1, K1
	JZ           done

	LOAD_BLOCK(0, Z16); LOAD_BLOCK(1, Z17); LOAD_BLOCK(2, Z18); LOAD_BLOCK(3, Z19)
	LOAD_BLOCK(4, Z20); LOAD_BLOCK(5, Z21); LOAD_BLOCK(6, Z22); LOAD_BLOCK(7, Z23)
	LOAD_BLOCK(8, Z24); LOAD_BLOCK(9, Z25); LOAD_BLOCK(10, Z26); LOAD_BLOCK(11, Z27)
	LOAD_BLOCK(12, Z28); LOAD_BLOCK(13, Z29); LOAD_BLOCK(14, Z30); LOAD_BLOCK(15, Z31)

	INTERLEAVE(Z16, Z24); INTERLEAVE(Z17, Z25); INTERLEAVE(Z18, Z26); INTERLEAVE(Z19, Z27)
	INTERLEAVE(Z20, Z28); INTERLEAVE(Z21, Z29); INTERLEAVE(Z22, Z30); INTERLEAVE(Z23, Z31)
	INTERLEAVE(Z16, Z20); INTERLEAVE(Z17, Z21); INTERLEAVE(Z18, Z22); INTERLEAVE(Z19, Z23)
	INTERLEAVE(Z24, Z28); INTERLEAVE(Z25, Z29); INTERLEAVE(Z26, Z30); INTERLEAVE(Z27, Z31)
	INTERLEAVE(Z16, Z18); INTERLEAVE(Z17, Z19); INTERLEAVE(Z20, Z22); INTERLEAVE(Z21, Z23)
	INTERLEAVE(Z24, Z26); INTERLEAVE(Z25, Z27); INTERLEAVE(Z28, Z30); INTERLEAVE(Z29, Z31)
	INTERLEAVE(Z16, Z17); INTERLEAVE(Z18, Z19); INTERLEAVE(Z20, Z21); INTERLEAVE(Z22, Z23)
	INTERLEAVE(Z24, Z25); INTERLEAVE(Z26, Z27); INTERLEAVE(Z28, Z29); INTERLEAVE(Z30, Z31)

	LEAQ roundConstants<>(SB), AX
	MOVL $4, CX // groups of 16 rounds

nextRounds:
	ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(1, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(2, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(3, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(4, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(5, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(6, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(7, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	ROUND(8, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(9, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(10, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(11, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(12, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(13, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(14, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(15, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	DECL CX
	JZ   finishBlock

	SCHEDULE(Z16, Z17, Z25, Z30); SCHEDULE(Z17, Z18, Z26, Z31)
	SCHEDULE(Z18, Z19, Z27, Z16); SCHEDULE(Z19, Z20, Z28, Z17)
	SCHEDULE(Z20, Z21, Z29, Z18); SCHEDULE(Z21, Z22, Z30, Z19)
	SCHEDULE(Z22, Z23, Z31, Z20); SCHEDULE(Z23, Z24, Z16, Z21)
	SCHEDULE(Z24, Z25, Z17, Z22); SCHEDULE(Z25, Z26, Z18, Z23)
	SCHEDULE(Z26, Z27, Z19, Z24); SCHEDULE(Z27, Z28, Z20, Z25)
	SCHEDULE(Z28, Z29, Z21, Z26); SCHEDULE(Z29, Z30, Z22, Z27)
	SCHEDULE(Z30, Z31, Z23, Z28); SCHEDULE(Z31, Z16, Z24, Z29)
	ADDQ $64, AX
	JMP  nextRounds

finishBlock:
	ACCUMULATE(0, Z0); ACCUMULATE(1, Z1); ACCUMULATE(2, Z2); ACCUMULATE(3, Z3)
	ACCUMULATE(4, Z4); ACCUMULATE(5, Z5); ACCUMULATE(6, Z6); ACCUMULATE(7, Z7)
	ADDQ $64, SI
	INCL BX
	JMP  nextBlock

done:
	VZEROUPPER
	RET

// SHA-256 of 2 messages with the SHA extensions. One message alone is bound by instruction latency.
//
// X0        the sum of message words and round constants
// X1-X2     the first message's working variables, as abef and cdgh
// X3-X6     the last 16 words of its message schedule
// X7-X12    the same for the second message
// X13       temporary
// X14       byte order mask
// 0-63(SP)  both states before the current block

#define FOUR_ROUNDS(index, w, abef, cdgh) \
	VPADDD      (16*index)(AX), w, X0; \
	SHA256RNDS2 X0, abef, cdgh;        \
	VPSHUFD     $0x0e, X0, X0;         \
	SHA256RNDS2 X0, cdgh, abef

// Replaces the 4 oldest words of the schedule, in w0, with the next 4.
#define SCHEDULE_FOUR(w0, w4, w8, w12) \
	SHA256MSG1 w4, w0;           \
	VPALIGNR   $4, w8, w12, X13; \
	VPADDD     X13, w0, w0;      \
	SHA256MSG2 w12, w0

#define ROUNDS_OF_PAIR(index, first, second) \
	FOUR_ROUNDS(index, first, X1, X2); \
	FOUR_ROUNDS(index, second, X7, X8)

#define LOAD_PAIR(index, first, second) \
	VMOVDQU (16*index)(SI), first;                 \
	VMOVDQU (16*index+const_laneSize)(SI), second; \
	VPSHUFB X14, first, first;                     \
	VPSHUFB X14, second, second

#define REVERSE_WORDS $0x1b

#define STORE_DIGEST(abef, cdgh, destination) \
	VPSHUFD     REVERSE_WORDS, abef, X3; \
	VPSHUFD     REVERSE_WORDS, cdgh, X4; \
	VPUNPCKLQDQ X4, X3, X5;              \
	VPUNPCKHQDQ X4, X3, X6;              \
	VPSHUFB     X14, X5, X5;             \
	VPSHUFB     X14, X6, X6;             \
	VMOVDQU     X5, (destination);       \
	VMOVDQU     X6, 16(destination)

// func hashPair(first, second *Hash, messages *[2][laneSize]byte, blockCounts *[2]uint32)
TEXT ·hashPair(SB), NOSPLIT, $64-32
	MOVQ           first+0(FP), R8
	MOVQ           second+8(FP), R9
	MOVQ           messages+16(FP), SI
	MOVQ           blockCounts+24(FP), DX
	MOVL           (DX), BX  // remaining blocks of the first message
	MOVL           4(DX), DX // and of the second
	VMOVDQU        byteOrder<>(SB), X14
	VMOVDQU        initialState<>(SB), X0
	VPUNPCKLQDQ    initialState<>+16(SB), X0, X1
	VPUNPCKHQDQ    initialState<>+16(SB), X0, X2
	VPSHUFD        REVERSE_WORDS, X1, X1
	VPSHUFD        REVERSE_WORDS, X2, X2
	VMOVDQA        X1, X7
	VMOVDQA        X2, X8

nextBlock:
	VMOVDQU X1, 0(SP); VMOVDQU X2, 16(SP); VMOVDQU X7, 32(SP); VMOVDQU X8, 48(SP)
	LOAD_PAIR(0, X3, X9); LOAD_PAIR(1, X4, X10); LOAD_PAIR(2, X5, X11); LOAD_PAIR(3, X6, X12)
	LEAQ    roundConstants<>(SB), AX
	MOVL    $3, CX // groups of 16 rounds that extend the schedule

nextRounds:
	ROUNDS_OF_PAIR(0, X3, X9); SCHEDULE_FOUR(X3, X4, X5, X6); SCHEDULE_FOUR(X9, X10, X11, X12)
	ROUNDS_OF_PAIR(1, X4, X10); SCHEDULE_FOUR(X4, X5, X6, X3); SCHEDULE_FOUR(X10, X11, X12, X9)
	ROUNDS_OF_PAIR(2, X5, X11); SCHEDULE_FOUR(X5, X6, X3, X4); SCHEDULE_FOUR(X11, X12, X9, X10)
	ROUNDS_OF_PAIR(3, X6, X12); SCHEDULE_FOUR(X6, X3, X4, X5); SCHEDULE_FOUR(X12, X9, X10, X11)
	ADDQ $64, AX
	DECL CX
	JNZ  nextRounds

	ROUNDS_OF_PAIR(0, X3, X9); ROUNDS_OF_PAIR(1, X4, X10); ROUNDS_OF_PAIR(2, X5, X11); ROUNDS_OF_PAIR(3, X6, X12)
	VPADDD 0(SP), X1, X1; VPADDD 16(SP), X2, X2; VPADDD 32(SP), X7, X7; VPADDD 48(SP), X8, X8
	ADDQ   $64, SI
	DECL   BX
	JNZ    checkSecond
	STORE_DIGEST(X1, X2, R8)

checkSecond:
	DECL DX
	JG   nextBlock
	JL   checkFirst
	STORE_DIGEST(X7, X8, R9)

checkFirst:
	TESTL BX, BX
	JG    nextBlock
	RET

DATA byteOrder<>+0(SB)/8, $0x0405060700010203
DATA byteOrder<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL byteOrder<>(SB), RODATA|NOPTR, $16

// The low halves of two rows, then the high halves. Indices from 16 select VPERMT2D's first operand.
DATA interleaveIndices<>+0(SB)/8, $0x1303120211011000
DATA interleaveIndices<>+8(SB)/8, $0x1707160615051404
DATA interleaveIndices<>+16(SB)/8, $0x0b1b0a1a09190818
DATA interleaveIndices<>+24(SB)/8, $0x0f1f0e1e0d1d0c1c
GLOBL interleaveIndices<>(SB), RODATA|NOPTR, $32

// Each line holds two 32-bit words, the first in the low half.
DATA initialState<>+0(SB)/8, $0xbb67ae856a09e667
DATA initialState<>+8(SB)/8, $0xa54ff53a3c6ef372
DATA initialState<>+16(SB)/8, $0x9b05688c510e527f
DATA initialState<>+24(SB)/8, $0x5be0cd191f83d9ab
GLOBL initialState<>(SB), RODATA|NOPTR, $32

DATA roundConstants<>+0(SB)/8, $0x71374491428a2f98
DATA roundConstants<>+8(SB)/8, $0xe9b5dba5b5c0fbcf
DATA roundConstants<>+16(SB)/8, $0x59f111f13956c25b
DATA roundConstants<>+24(SB)/8, $0xab1c5ed5923f82a4
DATA roundConstants<>+32(SB)/8, $0x12835b01d807aa98
DATA roundConstants<>+40(SB)/8, $0x550c7dc3243185be
DATA roundConstants<>+48(SB)/8, $0x80deb1fe72be5d74
DATA roundConstants<>+56(SB)/8, $0xc19bf1749bdc06a7
DATA roundConstants<>+64(SB)/8, $0xefbe4786e49b69c1
DATA roundConstants<>+72(SB)/8, $0x240ca1cc0fc19dc6
DATA roundConstants<>+80(SB)/8, $0x4a7484aa2de92c6f
DATA roundConstants<>+88(SB)/8, $0x76f988da5cb0a9dc
DATA roundConstants<>+96(SB)/8, $0xa831c66d983e5152
DATA roundConstants<>+104(SB)/8, $0xbf597fc7b00327c8
DATA roundConstants<>+112(SB)/8, $0xd5a79147c6e00bf3
DATA roundConstants<>+120(SB)/8, $0x1429296706ca6351
DATA roundConstants<>+128(SB)/8, $0x2e1b213827b70a85
DATA roundConstants<>+136(SB)/8, $0x53380d134d2c6dfc
DATA roundConstants<>+144(SB)/8, $0x766a0abb650a7354
DATA roundConstants<>+152(SB)/8, $0x92722c8581c2c92e
DATA roundConstants<>+160(SB)/8, $0xa81a664ba2bfe8a1
DATA roundConstants<>+168(SB)/8, $0xc76c51a3c24b8b70
DATA roundConstants<>+176(SB)/8, $0xd6990624d192e819
DATA roundConstants<>+184(SB)/8, $0x106aa070f40e3585
DATA roundConstants<>+192(SB)/8, $0x1e376c0819a4c116
DATA roundConstants<>+200(SB)/8, $0x34b0bcb52748774c
DATA roundConstants<>+208(SB)/8, $0x4ed8aa4a391c0cb3
DATA roundConstants<>+216(SB)/8, $0x682e6ff35b9cca4f
DATA roundConstants<>+224(SB)/8, $0x78a5636f748f82ee
DATA roundConstants<>+232(SB)/8, $0x8cc7020884c87814
DATA roundConstants<>+240(SB)/8, $0xa4506ceb90befffa
DATA roundConstants<>+248(SB)/8, $0xc67178f2bef9a3f7
GLOBL roundConstants<>(SB), RODATA|NOPTR, $256
