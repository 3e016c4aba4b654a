# Link-time optimization gave other results

## Problem

Fat LTO with one code generation unit cut the CPU of `reference` by a tenth (2.65 to 2.36 cores,
[event-loop.md](event-loop.md)), and became the release profile. In the next sweep `air-formations`
kept its promises on 2 of 20 seeds, against 19 before, and three of its simulations were still running
after 17 minutes. No test failed, because tests use the dev profile.

## Wrong guesses

- A recent change of the association. A dozen had gone in just before.
- A negative distance in `find_chain`, where the debugger found the process. Only that could reopen an
  expanded track. A build that printed such distances printed none, and did not hang either.

## Evidence

`simulate tools/audit/scenarios/air-formations.toml`, with Rust 1.95.0:

| build | seeds 901 and 902 | seeds 906 and 908 |
|---|---|---|
| release, fat LTO, one unit | break `exactly_once` | do not end |
| release, default | keep every promise | keep every promise |
| dev | the same report as the default release, byte for byte | the same |

`small` gave identical reports with and without LTO, which is why a spot check had missed it.
The source of the search is safe Rust over a `SmallVec`. Whether the compiler or that crate's unsafe
code is at fault was not established.

## Decision

Releases use the default profile, which also builds in 54 s instead of 166. `.ci/run` now compares the
reports of the dev and release binaries on seed 901. The figures were measured again. Those marked
"with LTO" in other entries come from the faulty build.
