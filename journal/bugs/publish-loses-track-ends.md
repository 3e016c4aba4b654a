# A TCP display never learned of the ends that it had missed

**Found by** the independent connector test.

**Symptom.** A track ended and another began while the display was disconnected. It got neither TSE nor TSB.

**Cause.** The encoder states changes against its last picture, and advanced whether or not that was sent.

**Fix.** A picture is encoded only once a socket is open. Rolling the encoder back after a failed write was
the first idea, and is not enough: the kernel accepts writes to a dead connection, so nothing tells which batch
arrived last. Each new socket therefore also begins with a change of STTN, and TSB for every track.

**Tests.** `a_display_that_may_have_missed_a_batch_is_reset_and_keeps_the_numbers`, and both tests in
`crates/runtime/src/sender.rs`.

**Cost.** A display starts its trails again after a reconnect.

**A restart of `publish`** reset only the SIC of its first picture, so tracks under the other one stayed. A new process
cannot know what the display holds, so every reset covers both SICs, the unused one as "not connected". The test is
`a_new_process_resets_both_sources`.
