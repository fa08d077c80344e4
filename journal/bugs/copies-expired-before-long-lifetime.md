# Copies of heralds expired before a long pair lifetime

Found by an independent model, testing contended routes under faults. With `pair_lifetime_ms = 8000`, a worker's kill left 25 to 27 pairs unlisted.

A shard asks for a herald's copy about one lifetime after its birth, but copies were kept, and asked for, only for 5 s. That period now follows the lifetime. The relays' memory grows in proportion, by under 1% for the default lifetime.

Test: `test_copies_of_heralds_outlast_a_long_pair_lifetime`. Its first version passed without the fix, because another worker had received the heralds and reported them.
