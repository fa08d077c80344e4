# Giving a retry an idle route

## The problem

Admission accepts a route if one attempt in 1,000 succeeds on an idle testbed. Load can take that chance to 0, in three ways:

| Cause | Example |
|---|---|
| A busy link keeps its own phase, so its heralds never coincide with an idle link's | A cutoff below the attempt period; the highest `min_pair_fidelity`; a wide program alone, on links that always succeed |
| Other bookings are ahead on one link, and not on another | Any narrow window |
| A hop waits for a slot that a neighboring link has | Two or three slots, or deterministic links |

`python -m tests.verify.starvation_mixes FIRST END` draws hardware, policy, claim protocol, regions, options and saturating load. It compares a program's pairs per operation
with those that it needs alone. Of 160 accepted programs, 10 needed 9 to over 180 times as many, or completed nothing even alone although admission expected few attempts.

## Options

Pairs per operation under load, divided by those alone. These are single runs on the virtual clock, and a `>` marks a run without any result.

| Seed | Before | The order's phase, and a lead for every timeout | Also exclusive tries |
|---|---|---|---|
| 0: cutoff of 0.01 ms across regions | 13 | 1.0 | 1.7 |
| 73: cutoff and minimum | > 18 | 1.1 | 0.8 |
| 82: one hop with purification | > 45 | 0.7 | 0.7 |
| 5: deterministic links | 187 | 140 | 3.5 |
| 101: minimum beside purifying routes | 34 | > 33 | 0.9 |
| 124: two slots | 29 | > 89 | 1.4 |
| 184: two slots, `try-release` | > 179 | > 176 | 1.9 |

In the last column every second try was exclusive, from the eighth timeout on. That made seed 0 take 9.9 s instead of 2.2 s, because an exclusive try waits for all earlier one-hop requests.
It now follows every fourth contended timeout, which needs one constant.

Not built:

- **Refusing what load could starve.** A margin of one attempt period would refuse every short cutoff, which works on an idle testbed, and no margin covers a wait for a slot.
- **One clock for all links.** It adds half a period to every start of an idle link, and so changes every figure.
- **Only exclusive tries.** They alone give the guarantee, but each pauses all links of its processors. The phase and the lead serve the common case at almost no cost to others.
- **Keeping single slots for a retry.** Other bookings' halves could then wait for those slots in a cycle. Claiming all slots reuses the limits that already prevent that.

## Wrong guesses

- I first aligned every attempt after a timeout. Purifying hops on three slots begin at their credits even when idle, so the alignment added up to a period, and starved a route that had worked.
- I left pools out, because they have no cutoff. A narrow lifetime starves them too, and their one-hop pairs hold their slots for a whole reservation, which the start must wait for.
- I expected `try-release` and `wound-wait` to share the rule that one-hop requests get every other pair. They skipped it, and a chain of one-hop gates got no pair in 12 s beside two purifying programs.

## Cost

Goodput in operations/s of `hold-and-wait` on a 3 x 8 grid, for three seeds on the virtual clock:

| Hardware | Before | After |
|---|---|---|
| Default | 2,979; 2,947; 2,731 | 3,008; 2,943; 2,704 |
| Four slots | 1,501; 1,349; 1,468 | 1,458; 1,349; 1,468 |
| Lifetime of 32 ms | 2,908; 2,823; 2,615 | 2,916; 2,784; 2,659 |
| `success_probability` of 0.02 | 701; 764; 754 | 703; 784; 728 |

An exclusive try costs the programs around it. These are another user's operations in 3 s on a line of four processors, beside two hops from 0 to 2 with `cutoff_ms = 0.01`, in single runs:

| The other program | Beside a chain: before; after | Beside 8 parallel gates |
|---|---|---|
| 8 parallel gates on link 0-1 | 701; 637 | 696; 645 |
| A chain on link 2-3 | 1,148; 1,148 | 1,129; 847 |
| A chain from 1 to 3 | 602; 443 | 449; 277 |

## What remains

An exclusive try has its own controller's devices only. With regions, the other controller can still use the same links. `greedy` has no exclusive tries.
