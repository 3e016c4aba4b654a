# The end of a cut deposed the new leader, which had decoded few reports

**Found by** the rate budget of `one_way_radio_cut`.

**Symptom.** After a cut of 3 s without a backbone, tracks were too old, and radars not watching.

**Causes.** The first beacons after the cut each followed a run of losses, so the leader took itself for jammed. In two traced seeds a second election followed about a second
after healing. And a receipt for an undecodable report was a background message after 600 ms of its cycle, so on a saturated channel a head went on using bases
that the new leader lacked, for up to three cycles.

**Fix.** In its first 5 s, a leader yields only to sustained jamming. A receipt that lists no base is a control message.

| seeds 1 to 60 | pass | `picture_gap` | `track_too_old` | `not_watching` |
|---|---|---|---|---|
| before | 34 | 12 | 12 | 8 |
| every leader needs sustained jamming | 40 | 11 | 11 | 1 |
| that, and all receipts as control messages | 49 | 8 | 4 | 0 |
| the first, and statuses 4 times a second in place of up to 10 | 41 | 12 | 12 | 1 |
| the first, and no heartbeats for silent replicas | 43 | 9 | 10 | 1 |
| **the fix** | 46 | 9 | 7 | 0 |
| seeds 101 to 160, before | 34 | 12 | 19 | 8 |
| the same with **the fix** | 38 | 12 | 12 | 1 |

If every leader waits for sustained jamming, a jammed one lets tracks bypass the heads in 9 of 24 seeds, against 3 before and with the fix.

**Test.** The budget of `one_way_radio_cut` has no expected failures now.

**Cost.** A leader that is jammed in its first 5 s yields 1.2 s later.

**Open.** The gaps. The cut fills the channel with retries and detours, and the remaining majority needs every replica. In one traced seed an entry of two fragments did not reach
one of them for 2 s. `radio_roots` is unchanged within its noise: 25 of 110 seeds fail, against 20.
