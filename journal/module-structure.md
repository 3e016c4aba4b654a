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

The rest of `Mesh` is mutually recursive. A hello updates the election, which triggers a hello; a
delivered packet can be a time probe, which originates a packet. Dividing it takes a queue of events
between the parts, which changes the order of frames and of random draws, and so every seeded result.

## Check

After each step, `report.json` of `simulate small --duration-s 20` and of up to five scenarios with
faults was identical to that of the step's base commit.
