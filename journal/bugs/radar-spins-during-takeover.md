# A radar could spin while it waited to take over a zone

- **Found by** the analysis of failing seeds, as `next_deadline never advances` in an experimental build.
- **Cause.** `assume_coordination` neither used nor cleared an expired `founding_time` while a takeover was pending, and that stayed the node's deadline.
- **Fix.** A pending takeover clears it.
- **Test.** `a_pending_takeover_leaves_no_expired_deadline`, which fails on the unchanged policy.
- **Cost.** None.
