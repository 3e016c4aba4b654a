# One signed fleet state for revocation, upgrades and settings

## Problem

A trial with real processes found three things that block service at sea. A lost drone kept sending tracks and reading marks until
each of 600 nodes had three file edits. A half-upgraded fleet was two networks, and `status` said only "silent radar". No setting could
be changed from shore. All three need the same thing: a small state that the roots commit, and that reaches every unit, also one that
returns after a month with a key that nobody accepts any more.

## Options

Only the chosen column was built. The figures of the others are calculated from `reference`: 605 nodes, 26 neighbours each,
27,000 frames and 4,224 kB on air in a cycle.

| question | rejected | chosen |
|---|---|---|
| What seals a frame? | A Noise session for each link, and a sender key for broadcasts. A cold start would need about 7,900 handshakes (4 MB) before the first track, and the picture forms in cycle 2. It would also not stop a member from forging the origin of a relayed packet | One group key, as before. No sealed frame changes. A handshake only moves a new key |
| How does a new key travel? | Wrapped for each unit and flooded: 600 × 48 B = 29 kB to each of 605 nodes, 17 MB. A returning unit would still need an unsealed path | Each node fetches it from one neighbour in one round trip of Noise IX, about 0.5 kB |
| Where is the first key? | Fetched from the roots: no partition could form before the first contact | `network.key`, as released. Unit keys are a further file, so a fleet can get them node by node |
| Where are later keys? | In the log: every archive and backup becomes a secret | Derived from the fleet key and the saved state |
| How is a newer state noticed? | A revision in each hello: 1,200 frames a cycle grow, and a node with an old key cannot read it | An unsealed announcement, at intervals that double up to 8 s. Trickle's suppression is left out, since a revoked unit could forge consistent announcements |
| When does the old key end? | At a cycle number: a captured member can influence the network time | After a delay on the monotonic clock, passed on with the key |
| What does a revocation name? | A certificate serial or issue time, so that an ID can be reused. A wrong clock at the issuer would make it miss | The ID, for good |
| How do settings apply? | Live, key by key: each needs its own code, and its own undo | A restart with the file and the overrides. A crash then reverts too. Ports, subnet and MTU are excluded, because a unit that returns later could never fetch them |
| How do the roots learn builds? | In the health of each sync request: bytes in every cycle, and a node that is too old cannot send it | One confirmed report for each change, saved in the root state. Neighbours name a node that is too old |

## Measurements

`simulate reference --duration-s 40`, one seed, at "Authenticate the messages between roots with the fleet key":

| run | formed in cycle | p99 track age | kB a cycle | beacon frames, kB a cycle |
|---|---|---|---|---|
| no agent | 2 | 103 ms | 4,224 | 1,211, 301.5 |
| unit keys (`--key-change-every-s 1000`) | 2 | 100 ms | 4,248 | 1,312, 305.2 |
| one key change (`--key-change-every-s 20`) | 2 | 106 ms | 4,302 | |

The announcements are 3.7 kB a cycle, or 0.09%. The rest of the second row is in copies and acknowledgements, and was not separated from
the noise between runs. One change adds about 1.6 MB in all, with the reports: 0.4 cycles of traffic. After the roots had it, half of the nodes had
the key in 0.36 s, 90% in 0.71 s and all in 1.8 s. So the 20 s before it seals are mostly slack, for slow and long networks.

The cold start has no handshake. With a change every 15 s, 5,760 times the daily rate, one seed of 60 s each:

| scenario | kB a cycle, without and with | p99 track age | time until all nodes have a key |
|---|---|---|---|
| `thin` | 457, 468 | 53, 58 ms | |
| `narrowband` | 3,409, 3,531 | 441, 508 ms | 2.4 s |
| `shared-narrowband` | 2,895, 2,973 | 1,905, 1,905 ms | 2.1 to 2.4 s |
| `small` with the radio of `csma` | 169, 236 | 383, 422 ms | 1.6 to 5.7 s |

With collisions a change costs each node about 16 kB of control frames, against 1.3 kB in `reference`. The likely cause is the request timeout, which ignores the
wait for the channel. In `csma` itself, seed 38104, all 605 nodes got the key, but one change added 88,000 control frames (19 MB).
About 600 tracks were too old for three cycles, 5 s after it; the same seed without a change had none then.

The commit "Wait longer for a handshake on a channel with collisions" adds 400 ms to that timeout, and was reverted. Seed 38105, with a change at 24 s of 35:

| timeout | control kB a cycle | deferred samples | nodes with the key at the end |
|---|---|---|---|
| 64 ms (kept) | 1,218 | 1.6% | 605 |
| 464 ms | 823 | 0.35% | 476 |

Neither had a track that was too old. A node without the key after 20 s loses contact, which is worse than late tracks. The control frames fell by
only a third, so the timeout is not the only cause. Next: count the announcements, and send these frames through the mesh's channel access.

Both narrowband scenarios broke promises with and without the changes; `shared-narrowband` had 164 violations of `exactly_once` against 75.

`search --seed 7001 --count 300 --key-change-every-s 15 --against` the same binary: 18 seeds broke a promise against 13 (p = 0.3), with 3.8% more bytes.
Of the new failures that were read, one was the defect of seed 7111 below, and in seed 7201 the last radar of a returning part of 47 joined one cycle late. There the
key crosses each weak link in 1 to 2 s, and a node that has it is deaf to the nodes behind it. In 24 seeds of a line whose far 80 km missed whole changes, no promise broke.

`tools/check_upgrade.py`: 3 roots and 120 radars as processes, on a saturated host, with two dev builds that differ in the first byte of most messages.
Restarts in random order, two rollbacks, a tenth cut off through the restarts and another tenth through a key change and `finalize`.

| seed | promises in 190 cycles | named as too old after a rollback past `finalize` |
|---|---|---|
| 1 | all held | 11 of 12; one was called silent |
| 2 | one `wrong_age`, in cycle 75 | 12 of 12 |

The only source of that track was on a radar whose kill was scheduled for 75.000 s. The generator stops a radar's lists at that exact time,
and the checker takes a radar as fed until its logged death. If the signal is over 90 ms late, the radar repeats its last list, as it should.
The recording of seed 2 is lost, but 30 kills of 4 radars reproduce the case:

| launcher | harness | `wrong_age` | `not_fresh` |
|---|---|---|---|
| on time | old | 0 | 0 |
| stopped for 300 ms at each kill | old | 4 | 4 |
| the same | a node sends no frame from the time of its kill | 0 | 0 |

With that harness, and a next build that also adds fields and records from its start, seeds 38101, 38102 and 38103 held every promise
on a saturated host. After the late rollback, each named 12 of 12 radars as too old.

## Wrong guesses

- **"Relative delays do not drift."** A response is cached for the repair of lost fragments, so its delays were as old as the retries,
  and the lockout moved later with each hop. Fragments now state the age of their response. Rounding that age down still added up to
  1 ms a hop, which the test of two revocations caught again.
- **"The first grant after a restart has all keys."** A node stores only the newest key, because it cannot know how long it was down. In
  seed 7040 of `search --key-change-every-s 15`, a radar fetched from a root that had restarted with it, and was deaf until the next change.
  In seed 7111 a root that had been cut off skipped one of two overlapping keys in its log. A grant now states that it may be incomplete.
- **"A signed state cannot be forged by a radar."** Edits and log entries between roots were sealed only with the group key, so a captured
  radar could have had the roots sign anything, or create an administrator. They now carry a MAC under the fleet key, from the first group key on.
- **"`up` can show a rollback after `finalize` within its promises."** The checker counts a radar that is too old as connected, so that case is a separate run.

## What is left

- A flood of forged announcements or requests keeps a node from its handshake, at far less power than jamming.
- A radar that is too old, and that hears only such radars, is called silent.
- A lost root means new keys on every node. An offline authority that certifies the roots' key would allow that over the mesh.
- Settings do not reach the roots.
