# Link-time optimization gave other results

## Problem

Fat LTO with one code generation unit cut the CPU of `reference` by a tenth (2.65 to 2.36 cores,
[event-loop.md](event-loop.md)), and became the release profile. In the next sweep `air-formations`
kept its promises on 2 of 20 seeds, against 19 before, and three of its simulations were still running
after 17 minutes. No test failed, because tests use the dev profile.

## Wrong guesses

- A recent change of the association. A dozen had gone in just before.
- That `find_chain`, where the debugger found the process, saw no negative distance. A build that
  printed such distances printed none, but it did not hang either: it no longer had the fault.
- Unsafe code in `SmallVec`, or the sign of a NaN. The machine code of `find_chain` is correct.

## Evidence

`simulate tools/audit/scenarios/air-formations.toml`, with Rust 1.95.0:

| build | seeds 901 and 902 | seeds 906 and 908 |
|---|---|---|
| release, fat LTO, one unit | break `exactly_once` | do not end |
| release, default | keep every promise | keep every promise |
| dev | the same report as the default release, byte for byte | the same |

`small` gave identical reports with and without LTO, which is why a spot check had missed it.

## Cause

The VectorCombine pass of LLVM 22.1.2 miscompiles `BiasVariance::widen_track`, as inlined into
`Registry::add_samples`.

1. In the unmodified binary, the debugger showed negative distances in `find_chain`. Such a cycle of
   negative cost never ends.
2. They came from covariances with a negative determinant. A conditional breakpoint traced these to
   the samples of reviews.
3. That copy of `widen_track` adds `north * north` times the clock variance to `xy`, where the source has
   `east * north`. The term grows with the square of the speed, so aircraft exposed it.
4. `opt -passes='lto<O3>'` on the saved bitcode shows correct code after the SLP vectorizer, and the
   wrong product after the next VectorCombine.

`opt -passes=vector-combine -S` turns `%result` of this function into `fmul %v, %v`. A compiler is
repaired once lane 1 remains `x * y`.

```llvm
target triple = "x86_64-unknown-linux-gnu"
define <2 x double> @f(<2 x double> %v, ptr %out) {
  %swapped = shufflevector <2 x double> %v, <2 x double> poison, <2 x i32> <i32 1, i32 0>
  %squares = fmul <2 x double> %swapped, %swapped
  store <2 x double> %squares, ptr %out
  %x = extractelement <2 x double> %swapped, i32 1
  %y = extractelement <2 x double> %swapped, i32 0
  %xy = fmul double %x, %y
  %xx = shufflevector <2 x double> %squares, <2 x double> poison, <2 x i32> <i32 1, i32 poison>
  %result = insertelement <2 x double> %xx, double %xy, i32 1
  ret <2 x double> %result
}
```

This fits the description of [LLVM pull request 188668](https://github.com/llvm/llvm-project/pull/188668):
`foldShuffleToIdentity` confuses two sequences of lanes that begin with the same operand.

## Options

The pass runs in every optimized build, so the default profile was correct only because it inlined
differently. Rewriting `widen_track` would leave all other 2×2 algebra exposed. Disabling the pass costs
nothing measurable: the fusion benchmark took 16.4 ms against 16.3 ms.

With the pass disabled, fat LTO was correct, and simulations took 10 to 21% less CPU:

| comparison with fat LTO | reports that are identical, byte for byte |
|---|---|
| the source that had failed, against the default release | 15 of 15: `air-formations` 901 to 912, `small` 1 and 2, and 20 s of `reference` |
| a later source, against dev | 24 of 24: those 15, and nine other audit scenarios on seed 921 |

But a profile cannot carry the flag. `cargo install --git` ignores `.cargo/config.toml`, and `RUSTFLAGS`
replaces it, so both would get LTO with the faulty pass. A build script that refused such builds worked,
and broke `cargo install --git`.

## Decision

`.cargo/config.toml` disables the pass, which covers the tests, a clone and the package. Releases use no
LTO, and build in 54 s instead of 166. `.ci/run` builds a release without the flag, as `cargo install --git`
does, and compares its report with that of the tested binary. Enable LTO once the minimum Rust version
passes the test above. Figures marked "with LTO" in other entries come from the faulty build.

A build script [now refuses](bugs/build-with-faulty-pass.md) a build without the flag, so the release of `.ci/run` has it too.

## Thin LTO is on

That build script removed the reason against LTO. `up reference --duration-s 18` on 32 cores of an AMD EPYC, in two rounds; the host starved a third:

| profile | cores | largest radar, MB | program, MB | build, s, four at once |
|---|---|---|---|---|
| default | 4.97, 4.57 | 57, 57 | 48.5 | 165 |
| **thin, one unit** | 4.16, 3.69 | 52, 53 | 38.4 | 260 |
| fat, one unit | 4.24, 3.96 | 52, 51 | 34.9 | 480 |

The host delayed the first of these runs most. In another comparison a build took 208 s instead of 99. Thin LTO and the dev profile gave identical reports
on `air-formations` 901, 902, 906 and 908, `small`, `reference`, `field` and `afloat`, and `.ci/run` still compares them.
