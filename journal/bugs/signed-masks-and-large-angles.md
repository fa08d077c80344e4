# A mask made an `int[8]` negative, and two angles overflowed

**Found by** an independent model, testing answers. `int[8] v = -1; v & 0xFF` was -1, and `u(0, 1e308, 1e308)` gave one key in
every shot.

**Cause.** A literal took the other operand's type if its `bit_length` fitted, which ignores signs. The sampler added phi and lambda
of a diagonal `u` before any reduction. That also lost the smaller angle of `u(0, 1e17, 1)`.

**Fix.** A literal takes the type only if wrapping leaves its value unchanged. Angles above 2,048 are reduced before the sum. No cost.
That rule alone made `v & ~1` lose the width of a `uint[8]`, which an independent model found by comparing with 0.5.0. So for an
unsigned type, the complement of a literal that fits also takes the type (`test_a_complemented_mask_keeps_the_width`).

**Tests.** `test_bitwise_operator_keeps_the_value_of_a_literal`, `test_mask_of_a_measured_signed_value_is_not_negative` and
`test_large_angles_of_u_equal_separate_rotations`.
