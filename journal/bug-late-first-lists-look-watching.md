# Radars with a long latency looked watching in the first picture

**Found by** the independent test of the core fixes. In a cold start with a scan of 4 s and a latency of 2.5 s, one picture showed three radars as watching, and lacked about 100 of the 130 local tracks of each. Earlier releases have it too.

**Likely cause.** A radar with an empty list says that it is starting for only 2 lists, although its latency keeps more of them empty.

**Open.** The expected failure is `late_first_lists::false_coverage`.
