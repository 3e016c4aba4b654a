# Ends of sources are lost with the leader (open)

**Found by** the fault search: seed 800003, and seed 800166 at da4d0c6.

**Symptom.** Tracks list sources that ended long ago, or stand as ghosts, for as long as their radar is out of contact.

**Cause.** A picture closes once each track has data, or at its deadline, and shows a radar with `age_cycles` 0 if its request of
the cycle before has arrived. If the report with an end is late or lost, the end arrives after that picture. In both seeds the
leader failed before it saved the next one, so its successor restored the source as live. The radar repeats the end, but was cut
off or paused. By the promises the end is known, since `radars` says that the picture holds the radar's data of that cycle.

**Not a regression.** `unsaved_ends.toml` fails on 4 of 24 seeds at 2aaffcb, and on 6 at 06060d9.

**Options.** The leader would have to wait for each radar's ends, save them between pictures, or state in `radars` up to
which cycle it knows them. Each changes timing or a format. Five scenarios without reordering did not show it.

**A trial that was left out.** Each radar sent a request with every list, the picture awaited it, and `age_cycles` was 0 only
with the request of the picture's own cycle. It also addresses `brief_restarts`.

| run | without | with the trial |
|---|---|---|
| `unsaved_ends`: `ghost`, `ended_source_listed` | both show | 0 of 120 seeds |
| `unsaved_ends`: other kinds | not counted | 12 of 120 seeds |
| `brief_restarts` | `false_coverage` shows | 0 of 120 seeds |
| seeds 970000 to 970099 that pass | 99 | 95, and 2 of the failures have `not_watching` |
| fixed batch | passes | [seed 20 fails](ships-exchange-ids-after-reboot-in-partition.md) |

It removes both symptoms, but adds a request for each radar and cycle, and a healthy radar whose request is late gets an age.
Its cost in latency and radio load was not measured.

**Tests.** `unsaved_ends::ghost` and `unsaved_ends::ended_source_listed`, expected failures.
