# The documented `cargo install` kept a faulty compiler pass

**Found by** the independent review of the journal.

**Symptom.** None is known in that build. The pass [has miscompiled](../link-time-optimization.md) covariance
algebra in another one, and `cargo install --git` ignores the file that disables it.

**Fix.** The manual's command sets the flag. A manifest cannot carry it on stable Rust, and a build script
that demands it would break the released command. CI still compares a build without the flag with the tested one.

**Test.** `InstallationTest` in `tools/test_documented_usage.py`; it failed before.
