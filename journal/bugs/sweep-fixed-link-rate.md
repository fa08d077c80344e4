# `sweep --set link_rate` did not hold the rate

**Found by.** An independent model, testing the clients.

**Symptom.** With `--vary success_probability`, a fixed rate of 100 pairs/s ran at 19, 90 and 363. Two `--function` options
with one function name kept only the last.

**Cause.** The command applied `--set` to the base testbed first, so the rate became an attempt period under the base
probability. The same order dropped `links`, skipped checks between keys, and kept the base testbed's program limits.

**Fix.** `run_sweep` takes `fixed_values`, and applies them with each point's values in one step. Equal function names are
refused.

**Cost.** None.

**Tests.** `test_fixed_link_rate_holds_when_the_probability_varies` and `test_sweep_command_loads_a_function`.
