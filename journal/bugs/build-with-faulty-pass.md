# Any `RUSTFLAGS` enabled the faulty LLVM pass

**Found by** the review of the journal at c7adeaa, row 22.

**Symptom.** `cargo install --git`, a clone and `build-deb` lost the flag in silence.

**Cause.** Only `.cargo/config.toml` and the manual had it.

**Fix.** A build script refuses an optimized build without it, and names it. This was [once rejected](../link-time-optimization.md) because
it stops a plain `cargo install --git`, which the manual no longer gives.

**Test.** `test_the_build_script_refuses_an_optimized_build_without_those_flags`.
