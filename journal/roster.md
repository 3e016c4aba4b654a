# The roster and operator edits

## The problem

`radars` came from the root merge, which forgets a silent radar after the stale limit. A dead fleet thus ended
as "51 of 51". A radar whose feed had never worked reported no sensor, and was never listed. A new leader
showed version 0.0.0 and key 0 for every silent radar.

The options below were weighed by reasoning; none but the kept ones was built or measured.

## Where the roster lives

| option | verdict |
|---|---|
| In the registry, which never forgets | It ties an operator's data to association, and to what a merge can restore. |
| In the settings of the consensus group, beside the retention | Positions and ages change in each cycle, so the picture would need a second copy. Replay would not show who was off duty. |
| A step after the merge, from the previous picture (kept) | No new replicated state. A partition and a radar's own picture use the same step. |

A merge's entry counts only if it is newer than the roster's and under 3 cycles old. An older one is what the
merge restored from a picture, and may lack parts.

A retired radar stays in the picture's roster section. Deleting it would not hold: a declared radar would return
in the next cycle, and there would be nothing to undo. Only a silent radar can be retired, and hearing it lists
it again, because a picture must not hold tracks of a radar that it does not list.

The figures of `status` change in every cycle. They are saved every 10 cycles, and at once for a new radar, so
that nine pictures in ten encode only empty columns for them.

## The write path

| option | verdict |
|---|---|
| Repeat a command until the local status shows its effect, as `root retention` does | A lagging replica can show the requested state although a newer picture has undone it. A refusal cannot be told from a delay. |
| A log entry for each edit | A sync of its own, and a second order of events beside the pictures. |
| The leader applies the edit to the next picture, and answers when that is saved (kept) | It takes up to a cycle longer, and adds nothing to the log but the changed fields. |

The leader remembers each request for 20 s, so that a late repeat cannot undo a later edit. It forgets them
with its term, since its proposals may then be lost. The requester's repeat reaches the next leader, and edits
are idempotent.

Later, pictures came to hold each outcome for 20 cycles, so a new leader does not apply a request twice, nor one that is older
than an expired outcome (`crates/node/src/root/edits.rs`).
