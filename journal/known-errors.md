# Who carries a radar's known errors into a partition

A partition root starts from the newest picture that it has. On a radar that picture was pulled for clients, and has neither the control state nor the root state. Without a client there is no picture at all. An independent test on real processes got 25 fresh tracks 32 km off with `accuracy_m` 26 after a cut, and tracks 3.8 km off with `accuracy_m` 64 after a cut with a restart.

| option | verdict |
|---|---|
| Add the corrections to the pulled picture | Rejected by reading. A radar without clients pulls none, and an old one is wrong after a repair. |
| The radar echoes what the root has told it | Needed, but a restart loses it, and that is half of the failing cases. |
| It also stores that on its disk | Chosen. |
| The restarted radar applies its stored correction itself | Rejected by reading. The root merge already has the rules for a restart, such as the suspicion of a repair, and they would exist twice. |

Each reply to a radar with an error holds its `KnownErrors`: the correction, a bias estimate over half of the gross limits (which the prior of a new boot does not cover), the suspected error, an unresolved jump, and the range error. A request holds them only while the radar joins a scope. A partition takes them unless it knows an error itself, from a picture that is as new. The root tier takes only a jump: it has more references for everything else, but after 107 s a jump of 32 km looks like travel.

A radar that has had an error states the empty record from then on, which refutes the correction in an old picture.

**Cost.** Nothing for a radar without an error. Otherwise a protobuf field of 20 to 60 bytes in each reply (by its layout), which c7adeaa skips, and a write to disk when an error changes by 0.25° or 20 m, or a jump by 200 m. A root merge of c7adeaa states no errors, so a radar forgets them under it.
