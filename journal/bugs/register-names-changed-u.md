# Register names decided the phase of `U`

**Found by** a review of the journal. A source that began with `bit[n] b; qubit[n] q;` and had no include was taken for Braket's, so
renaming a register changed the counts of `ctrl @ U`.

**Cause.** Braket's exports and OpenQASM 3 give `U` different global phases, and an export need not name its dialect.

**Fix.** Only a Braket pragma selects Braket's phase. Such a header without one is ambiguous, and either guess is silently wrong for
someone. So a control or a fractional power of `U` is refused there, with both ways to say what is meant.

**Cost.** A Braket export with a controlled `U` and no pragma must write `u`.

**Tests.** `test_phase_of_u_is_not_guessed_from_register_names` and `test_u_has_brakets_phase_only_with_brakets_pragmas`, which
replace a test of the guess.
