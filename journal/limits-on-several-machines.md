# The promises at the limits, on several machines

**Question.** One host cannot carry `scale` or `capacity`. After the fixes of overload, do they give a double, a ghost, a changed or moved ID, a false age or an untrue end on real processes?
The test bed is that of [the figures](../docs/figures.md): machines of 8 cores, one for each root.

Commit ce778a76, on 40 machines, with runs of 35 to 45 cycles. It still had [the limit on tests](bugs/slow-root-stays-overloaded.md) that was undone later.

| scenario, seed | p50 / p99, ms | formed in cycle | violations |
|---|---|---|---|
| `scale`, 95001 | 234 / 334 | 6 | none |
| `scale`, 95002 | 284 / 439 | 6 | none |
| `capacity`, 95011 | 459 / 882 | 9 | 11,443 old tracks and 25 ended sources until cycle 15; 1 unlisted source |
| `capacity`, 95012 | 587 / 912 | 9 | 3,511 old tracks and 35 ended sources until cycle 13; 2 doubles; 4 wrong ages |

**Second question.** `capacity` had a p99 of 507 to 620 ms before. Have the fixes slowed it, or were those machines faster? These runs alternate with 1c721082, on another set of machines:

| seed | build | p50 / p99, ms | formed in cycle | violations |
|---|---|---|---|---|
| 95021 | 1c721082 | 431 / 571 | 9 | 258 old tracks; 1 overloaded head |
| | ce778a76 | 440 / 552 | 9 | 6,606 old tracks; 56 ended sources |
| 95022 | 1c721082 | 696 / 816 | 9 | 2,615 old tracks; 1 double; 1 unlisted source; 7 overloaded heads |
| | ce778a76 | 406 / 546 | 12 | 5,290 old tracks; a gap of 3.4 s and 2 late pictures; 1 overloaded head |

Two pairs show no loss in the p99, which varies more from run to run. The start is worse in both: more tracks are too old, and ended sources stay listed in 3 of 4 runs. That is not traced.
