//go:build !purego

#include "textflag.h"

// A vector is five registers, one for each 51-bit limb of four field elements.
// No branch and no address depends on a secret.
//
//	Y0-Y4    left factor; limbs below 2^51 + 2^15
//	Y5-Y9    right factor; the same bound
//	Y10-Y14  product; limbs below 2^59.4, and below 2^61 after a sum or a difference
//	Y15-Y28  temporaries
#define MASK Y30
#define NINETEEN Y31

#define LANE_1 K1
#define LANES_1_3 K2
#define LANES_2_3 K3
#define LANES_1_2_3 K4
#define SWAPPED_LANES K5

// EACH_LIMB passes a limb's left, right and product registers, and its index.
#define EACH_LIMB(STEP) \
	STEP(Y0, Y5, Y10, 0); \
	STEP(Y1, Y6, Y11, 1); \
	STEP(Y2, Y7, Y12, 2); \
	STEP(Y3, Y8, Y13, 3); \
	STEP(Y4, Y9, Y14, 4)

// CARRY reduces limbs below 2^61 to the bound of a factor. 2^255 is 19 modulo the prime.
#define CARRY(v0, v1, v2, v3, v4) \
	VPSRLQ $51, v0, Y15; VPANDQ MASK, v0, v0; \
	VPSRLQ $51, v1, Y16; VPANDQ MASK, v1, v1; VPADDQ Y15, v1, v1; \
	VPSRLQ $51, v2, Y17; VPANDQ MASK, v2, v2; VPADDQ Y16, v2, v2; \
	VPSRLQ $51, v3, Y18; VPANDQ MASK, v3, v3; VPADDQ Y17, v3, v3; \
	VPSRLQ $51, v4, Y19; VPANDQ MASK, v4, v4; VPADDQ Y18, v4, v4; \
	VPMADD52LUQ NINETEEN, Y19, v0

#define CLEAR(a, b, c) VPXORQ a, a, a; VPXORQ b, b, b; VPXORQ c, c, c

// ADD_ROW adds the low and the high 52 bits of the products of left with each right limb.
#define ADD_ROW(left, low0, low1, low2, low3, low4, high0, high1, high2, high3, high4) \
	VPMADD52LUQ Y5, left, low0; VPMADD52HUQ Y5, left, high0; \
	VPMADD52LUQ Y6, left, low1; VPMADD52HUQ Y6, left, high1; \
	VPMADD52LUQ Y7, left, low2; VPMADD52HUQ Y7, left, high2; \
	VPMADD52LUQ Y8, left, low3; VPMADD52HUQ Y8, left, high3; \
	VPMADD52LUQ Y9, left, low4; VPMADD52HUQ Y9, left, high4

// ADD_HIGH adds high halves, whose weight is 2^52, twice to the next column.
#define ADD_HIGH(high, column) VPADDQ high, high, high; VPADDQ high, column, column

#define FOLD(upper, lower) VPMULLQ NINETEEN, upper, upper; VPADDQ upper, lower, lower

// MULTIPLY keeps the factors. Each of the columns Y10-Y19 stays below 2^55.
#define MULTIPLY \
	CLEAR(Y10, Y11, Y12); CLEAR(Y13, Y14, Y15); CLEAR(Y16, Y17, Y18); \
	CLEAR(Y20, Y21, Y22); CLEAR(Y23, Y24, Y25); CLEAR(Y26, Y27, Y28); \
	ADD_ROW(Y4, Y14, Y15, Y16, Y17, Y18, Y24, Y25, Y26, Y27, Y28); \
	ADD_ROW(Y3, Y13, Y14, Y15, Y16, Y17, Y23, Y24, Y25, Y26, Y27); \
	ADD_ROW(Y2, Y12, Y13, Y14, Y15, Y16, Y22, Y23, Y24, Y25, Y26); \
	ADD_ROW(Y1, Y11, Y12, Y13, Y14, Y15, Y21, Y22, Y23, Y24, Y25); \
	ADD_ROW(Y0, Y10, Y11, Y12, Y13, Y14, Y20, Y21, Y22, Y23, Y24); \
	ADD_HIGH(Y20, Y11); ADD_HIGH(Y21, Y12); ADD_HIGH(Y22, Y13); ADD_HIGH(Y23, Y14); \
	ADD_HIGH(Y24, Y15); ADD_HIGH(Y25, Y16); ADD_HIGH(Y26, Y17); ADD_HIGH(Y27, Y18); \
	VPADDQ Y28, Y28, Y19; \
	FOLD(Y15, Y10); FOLD(Y16, Y11); FOLD(Y17, Y12); FOLD(Y18, Y13); FOLD(Y19, Y14)

// SPLIT_PAIRS turns the product (a, b, c, d) into (a, -b, c, -d), and sets right to (b, a, d, c).
#define SPLIT_PAIRS(right, product, limb) \
	VPSHUFD $0x4e, product, right; \
	VPBROADCASTQ (8*limb)(BX), Y15; \
	VPSUBQ product, Y15, LANES_1_3, product

// The names in the next three macros are those of RFC 7748.

// PREPARE_FIRST turns (x2, z2, x3, z3), after the swap, into (A, B, C, D) and (A, B, B, A).
#define PREPARE_FIRST(left, right, product, limb) \
	VPERMQ $0x4e, product, SWAPPED_LANES, product; \
	SPLIT_PAIRS(right, product, limb); \
	VPADDQ right, product, left
#define COPY_FIRST(left, right, product, limb) VPERMQ $0x14, left, right

// PREPARE_SECOND turns (AA, BB, CB, DA) into (AA, E, CB+DA, CB-DA) and (BB, a24, CB+DA, CB-DA).
#define PREPARE_SECOND(left, right, product, limb) \
	SPLIT_PAIRS(right, product, limb); \
	VMOVDQA64 product, left; \
	VPADDQ right, product, LANES_1_2_3, left; \
	VMOVDQU64 (32*limb)(SI), LANE_1, right; \
	VMOVDQA64 left, LANES_2_3, right

// PREPARE_THIRD turns their product into (AA*BB, a24*E+AA, (CB+DA)^2, (CB-DA)^2) and (1, E, z1, x1).
#define PREPARE_THIRD(left, right, product, limb) \
	VMOVDQU64 (32*limb)(SI), right; \
	VMOVDQA64 left, LANE_1, right; \
	VPERMQ.Z $0, left, LANE_1, left; \
	VPADDQ product, left, left

#define LOAD_STATE(left, right, product, limb) VMOVDQU64 (32*limb)(DI), product
#define STORE_STATE(left, right, product, limb) VMOVDQU64 product, (32*limb)(DI)

// func runLadder(state, factors *vector, bias *[5]uint64, scalar *x25519.Key)
TEXT ·runLadder(SB), NOSPLIT, $0-32
	MOVQ state+0(FP), DI
	MOVQ factors+8(FP), SI
	MOVQ bias+16(FP), BX
	MOVQ scalar+24(FP), DX
	MOVQ $0x7ffffffffffff, AX; VPBROADCASTQ AX, MASK
	MOVQ $19, AX; VPBROADCASTQ AX, NINETEEN
	MOVL $0b0010, AX; KMOVW AX, LANE_1
	MOVL $0b1010, AX; KMOVW AX, LANES_1_3
	MOVL $0b1100, AX; KMOVW AX, LANES_2_3
	MOVL $0b1110, AX; KMOVW AX, LANES_1_2_3
	EACH_LIMB(LOAD_STATE)
	MOVQ $254, CX // the index of the scalar's bit
	XORL R8, R8   // the previous bit

step:
	MOVQ  CX, AX
	SHRQ  $6, AX
	MOVQ  (DX)(AX*8), AX
	SHRQ  CX, AX
	ANDL  $1, AX
	XORL  AX, R8
	NEGL  R8
	KMOVW R8, SWAPPED_LANES
	MOVL  AX, R8

	EACH_LIMB(PREPARE_FIRST)
	CARRY(Y0, Y1, Y2, Y3, Y4)
	EACH_LIMB(COPY_FIRST)
	MULTIPLY

	EACH_LIMB(PREPARE_SECOND)
	CARRY(Y0, Y1, Y2, Y3, Y4)
	CARRY(Y5, Y6, Y7, Y8, Y9)
	MULTIPLY

	EACH_LIMB(PREPARE_THIRD)
	CARRY(Y0, Y1, Y2, Y3, Y4)
	MULTIPLY

	DECQ CX
	JPL  step

	CARRY(Y10, Y11, Y12, Y13, Y14)
	EACH_LIMB(STORE_STATE)
	VZEROUPPER
	RET
