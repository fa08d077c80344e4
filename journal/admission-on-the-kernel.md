# Admission's closed forms on the kernel

## Problem

Admission's formulas described the message engine: a clock margin, demands for shared slots, calendars and pool rounds. I compared the planned
device time with the kernel's own mean, over seeded cases of the estimate grid and seven more kinds of hardware. Of 258 cases, 10 were below 0.87,
the lowest at 0.63, so the safety factor of 1.2 did not cover them. Others were 3.9 times too long.

## Options

| Option | Result |
|---|---|
| Run the kernel for each route or deadline | Not built. It takes tens of milliseconds and Numba in the catalog, which plans many routes for each program. |
| New factors on the old formulas | Not built. The misses had opposite signs within one policy. |
| Formulas for the kernel's mechanisms | Chosen. Of 1,139 cases the lowest was 0.87, the median 1.37 and the highest 3.5. |

| Mechanism | Formula |
|---|---|
| A route has a few bookings at once | Mean-value analysis of a closed fork-join network, with the links' and the processors' limits |
| A sequential attempt holds its last link's booking throughout | A link's work is the greater of its generation and its share of the bookings. That also charges the fair share. |
| A cutoff ends an attempt early | Each term of the harmonic sum keeps a power of its share, which is exact for equal exponential links |
| The critical path can lie on the slowest edges | The chain takes its steps from the slowest routes first, and not the mean |
| A free slot waits for the other end of the most urgent link | Other programs' work counts 1 + 1 / slots times. Links hold no slot while they wait, so the chains of [blocked slots](bugs/deadline-ignored-blocked-slots.md) are gone. |

## What failed

- I multiplied a link's shortage of credits with its share of the bookings. Long, reliable links were then 9.5 times too slow. They are separate limits, so the greater counts.
- A retry queued at the present time, without the allowance of its run. Beside a program with a cutoff of 1 ms, another user then got a fifth of a link in place of half.
- Without any factor for scarce slots, a batch on single slots was 5% late.
- Under `reserve-after-herald`, a forecast of separate executions had no spares, and one with a fixed warm-up had only the oldest: fidelities of 0.903 and 0.697 for
  a run at 0.87. A spare's age resonates with the lease cycle, so the forecast now leases the executions of one run as a shard does.

## Limits

The phase factor multiplies the chain too, and conditions count a whole trip each. Those two cause most ratios above 2.5.
