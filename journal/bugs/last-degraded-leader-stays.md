# After all links were degraded, the last leader stayed for 2 minutes

**Found by** the test of [a degraded root that is elected again](../root-timers-and-radio.md#a-degraded-root-that-is-elected-again).

**Symptom.** Nothing was saved for up to 2 minutes after the links of a majority had recovered.

**Cause.** Every replica had stepped down once, so all were suspect. Only timely pictures ended a suspicion, and no long message crosses a link between followers.

**Fix.** A suspect follower of a suspect leader sends the other followers a probe every 5 s while nothing is saved. It is as long as the entries for which that
follower stepped down. Timely replies of a majority end its suspicion, and the leader then steps down for it.

**Rejected.** A timeout that doubles from a few seconds. It is as long as the outage has been, and each new term discards the progress on links that are all slow.

**Test.** `saving_resumes_if_only_the_link_of_the_last_leader_stays_degraded` allows 8 s in place of 125.

**Cost.** Two new replica messages, which c7adeaa drops; the timeout of 2 minutes stays for it. While all links are slow, probes take up to a fifth of their time.
