# A controller with long turns paused its links, however few events it had

- Finder: a model that compared two runs on 400 hosts with a saturated backbone. After [the longer lead of a slow controller](late-steps-of-a-slowed-controller.md), 378 of 731 pinned programs finished instead of 475.
- Cause, shown in the simulator: that lead left only one tick of the lookahead. A turn with a high fixed cost then covered less declared time than passed until the next.
- Fix: the lookahead exceeds the lead by twice the time since the last turn, up to eight turns.
- Result, as the share of time for which links paused, in single deterministic runs. I did not repeat the run on 400 hosts.

  | Fixed cost of a turn | Before the longer lead | With it | Now |
  |---|---|---|---|
  | Backbone, 30 ms | 0 | 0.23 | 0 |
  | Backbone, 60 ms | 0.66 | 0.61 | 0 |
  | Region, 40 ms | 0 | 0.46 | 0 |

- Test: `test_controller_whose_turns_have_a_fixed_cost_seldom_pauses`.
