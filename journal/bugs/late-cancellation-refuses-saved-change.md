# A late cancellation made a saved change look refused

- **Found by** the independent test of the fix that answers 409 to a cancelled change, which caused it. A change was saved, and cancelled over 20 cycles later. A delayed copy of it then got 409, "nothing was changed".
- **Cause.** The success had expired, so the cancellation was recorded under the same nonce. The leader tested a request against expired outcomes before it applied it, but not before it answered it.
- **Fix.** An error is no answer to a request that predates an expired outcome. Such a request gets 504.
- **Test.** `a_late_cancellation_does_not_refuse_a_change_that_may_have_been_saved`, in `crates/node/src/edits.rs`.
