# A late copy of an operator's command undid a later one

**Found by** the seeded test of operations: on 2 of 1,140 seeds, a station was no member any more right after it had become one. Those runs were not traced; the test below shows the cause that they suggested.

**Symptom.** A station is replaced and then put back, or a retention limit is set and then lifted. Seconds later the first command takes effect again.

**Cause.** A follower repeats a command to the leader until it has taken effect. Each command is idempotent, but only while no other follows it, and the network can delay a repetition.

**Fix.** A command names the leader's last status that its sender had. The leader drops it if that status is of another term, or precedes the last command that it has executed. A command that is still being repeated gets through with the next status.

**Test.** `a_late_copy_of_a_command_does_not_undo_a_later_one`.

**Cost.** A command that closely follows another can take one more repetition, 250 ms.
