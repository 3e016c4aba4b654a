# Rate budgets

## Problem

Any change of timing selects other failing seeds. The tests coped in two ways, and neither saw a rate:
50 expected failures each tried up to 120 seeds and passed whether one failed or all did, and a list
of 26 open kinds (33 for the audit scenarios) was excused in every other test, mostly without a limit.
A redesign could have made the picture ten times worse and stayed green.

## Decision

Each of 95 scenarios has a sample of seeds, measured at 4375386 and reduced to at most three
thresholds for each metric: zero, the median of the positive values, and the maximum. A build is
compared with that sample by Fisher's exact test, so the uncertainty of the budget itself counts.
[The simulator's page](../docs/simulator.md#rate-budgets) has the rule.
