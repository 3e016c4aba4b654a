# Two senders on one feed doubled and renumbered targets

**Found by** the independent test of clients and connectors.

| symptom | cause | fix |
|---|---|---|
| One tracker was NOGO or coasted while 4 ships turned. All were duplicated for 13 to 21 pictures, and got new IDs | A prediction that left the gate counted as evidence of a second target | A coasting track stays in its group. Once outside the gates it is superseded, and is not listed even if the other track ends |
| Each tracker missed 15% of its scans: 3 doubles and 3 ID changes among 16 ships in 100 s | Pairs were formed anew for each list. A duplicate that took over searched with the doubled gate, and matched a neighbour 300 m away | The groups of the last list are restored first, and the doubled gate applies only within one |
| A second radar acquired 40 ships, and 1 or 2 got a new ID | About 2.5% of the first observations miss the gates. When the pair then formed, the sender order chose its listed track | The longer listing wins. A new track within 1.5 gates waits for its second observation, because a source of one scan is a double until it is `lost` |
| In the comparison below, turning aircraft were duplicated at scans of 10 s | The velocity gate ignored the time between the two observations | It allows a standard-rate turn |

**Tests.** `crates/formats/tests/input/shared_targets.rs`. On real processes the three cases passed 18 of 18 runs, with aircraft,
30% misses and a spacing of 150 m among them. The earlier code failed 5 of 6.

**Comparison.** 25 turning targets in a grid, which two senders acquire at random times within 20 s, with the default errors:
20 seeds of 300 lists, or about 145,000 samples. Each cell counts the samples in which a target was listed twice / not at all.

| case | before | groups only | and a duplicate moves to a nearer group | and groups exchange tracks (chosen) |
|---|---|---|---|---|
| 300 m apart, 15% misses | 546 / 0 | 5 / 6 | 5 / 6 | 5 / 6 |
| 100 m apart | 320 / 914 | 27,070 / 20,451 | 17,785 / 18,385 | 309 / 935 |
| 100 m apart, 15% misses | 12,988 / 11,407 | 28,147 / 21,070 | 13,369 / 13,918 | 497 / 1,106 |
| 60 m apart | 261 / 1,037 | | | 2,008 / 2,802 |
| 30 m apart | 181 / 1,126 | | | 8,494 / 9,380 |
| aircraft, 15% misses | 5,047 / 0 | 60 / 0 | 5 / 0 | 5 / 0 |
| the same, scans of 10 s | 61,008 / 0 | 53,764 / 0 | 42 / 0 | 42 / 0 |

The last two columns include the allowance for a turn.

**Wrong at first.** The first version passed its unit tests, and was far worse in a crowd. The sender order had a use: it listed
one sender's tracks, so crossed pairs did no harm. With the longer listing, two crossed pairs can list one ship twice and its neighbour
not at all. Hence the exchange.

**Cost.**

- Pairs within about 2 sigma stay crossed until the ships part. If both senders acquire such ships at the same time, one can be shown at its neighbour's position (the rows for 30 and 60 m).
- A distinct target within 1.5 gates of a track that only other senders hold is first listed up to 1.5 scans later.
- Two listed tracks no longer pair once one of them coasts, since a passing boat hid a stale ship that way. If they are one target, it is duplicated until the next observation.
- A list of several senders takes 1.5 to 3.5 times as long: 29 ms for 2,000 shared ships, from 20 ms, in the test profile.
