# Radars with a long latency looked watching in the first picture

**Found by** the independent test of the core fixes. In a cold start with a scan of 4 s and a latency of 2.5 s, one picture showed three radars as watching, and lacked about 100 of the 130 local tracks of each. Earlier releases have it too.

**Cause.** A radar with an empty list said that it was starting for only 2 lists, although its latency kept more of them empty.

**Fix.** It says so for as long as its latency, if that is longer. With latencies of 2.1 to 8 s, all of 8 seeds failed before and pass now. Nothing changes up to 2 s.

**Test.** `late_first_lists`.

**Regression.** That alone [broke `not_watching`](long-latency-not-watching.md).
