# The own picture waited for roots that had stopped saving

**Found by** the fault search: `no_partial_picture` in seeds 8800095 and 9100700.

**Cause.** Roots notice full disks only at their next entry, and stayed the global sink for 3.5 s. A global picture counted as overdue after 4 cycles, one more than the promise allows.
In the second seed, a one-way link brought parts of a picture, and a new client waits 3 s for a transfer.

**Fix.** A global picture is overdue after 3 cycles if no newer one is announced. A transfer from a sink that is in doubt extends no wait.

| tried | result |
|---|---|
| One cycle less if the sink is unconfirmed | Passes the first seed. In a small copy of it the sink is still confirmed, and 6 of 8 seeds fail, against 7 |
| The own picture at 900 ms of that cycle | The client holds a partial picture back for 200 ms, so 1 of 3 seeds fails |

**Test.** `a_radar_has_a_partial_picture_in_time_although_the_roots_notice_their_full_disks_late`.

**Cost.** A failover of 3.4 to 4.4 s gives the clients on radars an own picture, and so a reset.
