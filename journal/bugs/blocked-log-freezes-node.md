# A node froze while its standard error blocked

**Found by** the independent operator test.

**Symptom.** A root logged to a file on its frozen disk. `/v1/picture` and `/v1/status` answered 503.

**Cause.** Each thread wrote its log messages itself, so the event loop blocked in the message about the stalled disk.
A full pipe to a log collector has the same effect, on a radar too.

**Fix.** `radar` and `root` queue up to 4,096 messages for a thread that writes them. Further messages are dropped, and
their count is logged once the queue is empty. Removing the one message would have left every other one to block.

**Cost.** One thread. SIGKILL loses the queued messages, and an exit waits up to 1 s for them.

**Test.** `nodes_serve_pictures_while_their_standard_error_blocks`.
