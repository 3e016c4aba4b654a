# A domain that no source knows

## The problem

A radar without altitude cannot tell a slow aircraft from a boat. Its feed guessed from the speed, and the root took the
guess as a veto, so the aircraft was duplicated and raised no air alarm.

## Options

`unknown_domains`, 40 seeds: five radars state no domain, and 15 aircraft fly at 5 to 35 m/s and up to 1,500 m.

| model of a slow source of unknown domain | violations of `exactly_once` | seeds with `accuracy_optimistic` |
|---|---|---|
| A ship, unless another source states `air`. The score also tries two slant plots | 23 | 39 |
| Also fused as slant plots once their altitude differs from 0 by 3 sigma, and otherwise with the error that a low aircraft would add | 0 | 0 |
| For comparison, the true domains | 0 | 0 |

My wrong guess was that only the score needed both hypotheses. Fused as a ship, an aircraft at 1,200 m lay up to 400 m
off, with an `accuracy_m` of 20.

A speed over 40 m/s selects the models of an aircraft at once, but is published as `air` only when the displacement
proves it, since a new track can state any speed. A domain is held for 30 cycles, and not for good: `unknown` is always
true and suppresses no alarm, and a wrong binding can have supplied the evidence.
