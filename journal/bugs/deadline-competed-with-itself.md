# A deadline's own links counted as its competitors

This follows [an earlier fix](deadline-ignored-blocked-slots.md).

An independent model found that the first version counted a program's own links as competitors, so one that takes 2.2 s needed a deadline of 21 s. They are now left out (`test_wide_program_on_single_slots_does_not_compete_with_itself`).
