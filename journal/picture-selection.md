# Which picture a node serves when its scope changes

## The problem

A radar that had just been cut off served a picture without any of its own 65 tracks. The new partition
root is that radar. Its merge starts in the middle of a cycle, after the radar has sent that cycle's report
to heads that it no longer reaches, and closes a picture at once.

Four special cases guarded against such pictures, and none covered this one: a first served cycle for an
isolated radar, another after a recent partial scope, a test of the own tracks between two partitions only,
and a shorter timeout after a global picture. They used a second definition of an isolated radar. The checker
missed the fault, because a partition of one radar has no recording client.

## One rule

A partition's picture is withheld while it lacks a tenth of any radar's tracks that the clients can have
without it. The rule judges the picture and not the history of the election, so the node that serves the
clients applies it, whether it built the picture or pulled it.

| variant | evidence |
|---|---|
| the special cases (version 0.1.0) | real processes, ten cuts of one radar: 4 of its 40 partial pictures were blank |
| neither | the first cut of `every_partial_picture_of_a_lone_radar_holds_its_tracks` lists 0 of 65 tracks |
| the rule (kept) | real processes, the same cuts: 0 of 40, and at least 64 own tracks in each. 300 seeds of the fault search from 5000 fail on the same 11 seeds as with the special cases |

The runs on real processes were one each, on a loaded host.

Options that were not built:

- **Judge by `radars` instead of by sources.** A misaligned radar is shown as not watching for as long as
  the fault lasts, so its clients would never get the partition's picture.
- **Withhold without a limit.** A radar that is flooded with clutter never has nine tenths of its tracks
  listed. Hence the limit of 5 cycles.
- **Add the missing local tracks to the partition's picture.** They would be doubles, without ends.

## Wrong guesses

- One special case also dropped an isolated radar's detoured reports, which looked unrelated to anything.
  Without it, a deaf radar delivers a second time what its heads have received (`loads_unaccounted`, seed
  22540). It stays, without state, and with the clustering's definition of isolation.
- "The last picture" was the last one that the node had published. A client that comes later never gets that
  one, and waited for over 2 s (`no_partial_picture`, seed 7129).

## Tracks that vanish without a reset or an end

The report of 642 such tracks was not reproduced: a client that sent only `after` lost no track in ten cuts,
before or after the changes. Reading the code gave three ways, and each is closed.

| way | fix |
|---|---|
| An own picture took the scope of a partition that began 3 cycles earlier, on the guess that no such partition could exist. If it did, its next picture followed the own one without a reset. | The election issues the scope, from the counter of its claims. |
| A replica that led for a moment dropped the merge of its partition, but not the claim. A second merge of that scope could repeat the cycle of the first one's last picture, and continue from there. | A merge lives as long as its claim. |
| A client with a partial picture sent `after` without `after_scope` to a node that had not served it. If the global pictures skipped that cycle, they were taken to continue it. | A cycle of which the scope has no picture gives a reset. |

One way remains, and no node can close it: such a client comes from another node or across a restart, and the
new scope has a picture of that cycle too. `after_scope` exists for it.

## What the sweeps left

The registry did not yet mark a radar with unlisted tracks. With a stand-in for that rule, `false_coverage` fell
from 150 to 22 of 150 seeds from 7000. The cases that were read lie in cycles 2 and 3 of a cold start, or follow
a kill and a restart within 0.7 s. There the checker counts the tracks of a boot that began after the picture's
instant. On about 300 seeds from 8000, the four partial pictures with `false_coverage` were all of that kind.

`rejoin` breaks `partial_label` with `id_changed` on 2 of 4 seeds, when two partitions meet. On seed 2 their first
link appears in cycle 68, and they join in cycle 73, while it still loses 44% of its frames. The checker calls the
partition unchanged from the first contact, so it judges the cycle in which targets that both sides hold give up
one of their IDs. To join sooner, the election would have to accept links that lose over 60%, which
[failed before](partition-roots.md#the-election).
