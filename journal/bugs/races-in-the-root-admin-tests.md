# Two races in the tests of the root commands

**Found by** repeated runs of `root_admin.rs` on a loaded host: 5 of 31 failed.

| Symptom | Cause | Fix |
|---|---|---|
| The abandoned command took effect | An idle connection was to block the admin socket, which has 32 threads. So the root could read the request while its client was still connected | The request has no line end, so the read ends only with the client's shutdown |
| The first saved cycle was not in the archive's files | The status reports a cycle before its commit record is written | `read_picture` waits for that record |

The product and the assertions are unchanged.
