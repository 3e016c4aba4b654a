# Import cycles, and types that span many files

## Problem

A script over the `use` declarations found 25 groups of files that imported each other, and four
types with methods in more than four files: `Mesh` (15), `Replica` (8), `Scenario` (6) and
`Consensus` (5). A reader of one such file could not tell which state it touches.

## What counts as a cycle

| definition | result |
|---|---|
| `crate::` and `super::` imports, as written | Misses cycles through the re-exports of `lib.rs`, such as those of the API, the commands and the shared types. Reports a child that takes a sibling's type from `mod.rs`. |
| A file depends on the file that defines a name which it uses | Found one cycle of over 30 files in the checker, where the first definition saw two small ones. Allows a `mod.rs` that both re-exports a child and defines what that child uses. |
| The same, and a re-export counts as a use | Chosen. A `mod.rs` is then either an index or the top of its directory. |

`crates/verify/tests/imports.rs` applies the last. It does not see a call of a method that another
file defines, so the files of one type can still call each other.

## Dividing a large type

| option | outcome |
|---|---|
| Merge its files | Not tried: it meets the count, with files of about 1,000 lines. |
| Parts that own their state | Used where the state is private to the part (`SyncAnnouncements`, `SenderState`, `Probes`). The peers, media and packets of the mesh are shared by all its parts. |
| Parts that borrow the fields they use | Used for the rest: `SinkLocator`, `Router` and `LinkScheduler` are read-only; `Transmitter`, `Sender`, `Retention` and `Recovery` are not. The struct lists what the code can touch. |

| type | files before | after |
|---|---|---|
| `Mesh` | 15 | 10 |
| `Replica` | 8 | 5 |
| `Scenario` | 6 | 4 |
| `Consensus` | 5 | 3 |

## The five parts of the mesh

The rest of `Mesh` was mutually recursive. A hello updates the election, which triggers a hello; a
delivered packet can be a time probe, which originates a packet. The first guess was that a queue of events
between the parts must change the order of frames and of random draws, and so every seeded result.

That holds for a queue that is drained once for each input. `Mesh` instead drains it after each call of a part,
and the calls end where a later step reads what an event changes. Only three needed such a cut: a hello's broadcast, a
suspension, and the response to a time probe.

| part | borrows to change | emits |
|---|---|---|
| `Admitter` (session) | keys, stamps, the peers' sessions | lost broadcasts, suspensions |
| `Routing` | routes, advertisements, the hello schedule | control frames |
| `Transport`, `Transmitter` | packets, transfers, links | duplicate IDs, time probes |
| `Timekeeper` | the clock and the replicas' votes | requests for hellos, steps of the clock |
| `Elector` | candidacies, epochs | requests for hellos, changes of candidacy and epoch |

`Mesh` has 14 fields in place of 42. Its 8 files hold the public calls and the order of the parts. The peers, the media and the
random numbers are still shared. Ten runs with seed 90417 gave the `report.json` of the base commit: `small`, also with HEED and
with key changes, `failures`, `thin`, `split`, `one-way`, `rejoin`, `tour` and `csma`, for 5 to 70 s.

## Check

After each step, `report.json` of `simulate small --duration-s 20` and of up to five scenarios with
faults was identical to that of the step's base commit.
