# Concurrent roster commands timed out

**Found by** the independent check of recorded requests.

**Symptom.** Of 22 commands at once, 4 reported that no replica was running.

**Cause.** One thread served the socket, and each edit held it until the next saved picture.

**Fix.** 32 threads serve it.

**Test.** `an_unanswered_command_delays_no_other`.
