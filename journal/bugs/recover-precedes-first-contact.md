# `root recover` just after a start ignored a running replica

**Found by** the independent test of the operator's tools.

**Symptom.** Within about 0.1 s of the start of a replica with an empty disk, the command recovered from that disk, although an intact replica was running. After `root replace --new`, all saved cycles answered 404.

**Cause.** The command took one status for the list of running replicas. That status also lacks a replica that is yet to be heard.

**Fix.** The command proceeds only once each unreachable replica has been so for 10 s of its own run, or stops when a leader appears. A minimum uptime of the local replica was rejected: it misses an intact replica that has just started, or whose link has just returned.

**Cost.** The command takes 10 s longer, also without `--accept-data-loss`. A replica that is paused or cut off for longer still counts as missing, and the command lists it so.

**Test.** `root_recover_waits_for_the_first_contact_with_an_intact_replica`.
