# One restored disk erased saved cycles on all replicas

**Found by** the independent operator test.

**Symptom.** A tier is restored from the older of two backups. A replica that is later restored from the newer one wins the comparison of logs, or joins with other entries and refills the others from them. `replace` likewise accepted the archive of another tier.

**Cause.** A restore used terms and indexes again, and nothing compared committed entries.

**Fix.** Each history has an [identity](../history-identity.md). A replica verifies it before it takes entries, history or commands from another. An archive of another history counts as a lost disk in a recovery, and moves to `abandoned/` when a leader admits its replica.

**Tests.** `crates/archive/tests/root_tier/forks.rs`, `released_tier.rs` and `random_operations.rs`.

**Cost.** Messages between replicas have version 3. A status grows by about 30 bytes. A replica that quarantines its archive refills all history, and needs space for both.
