# A leader whose link passed heartbeats but no entries stopped every picture

**Found by** the independent core test.

**Symptom.** With the leader's backbone link policed to 16 kB/s and 1,500 tracks, no root served any picture for 20 to 25 s of a fault of 25 s. A full cut of that link costs 1 s.

**Cause.** Raft's quorum check and the global scope both took an answered heartbeat or status as proof that entries arrive.

**Fix.** On a backbone, the leader times the oldest entry that no majority has received. Receipts count, so a slow disk does not. The limit is the transfer's timeout plus 500 ms. The leader then steps down if the others can elect one, and does not campaign for a second. It cannot tell whose link is at fault, so it steps down again only after 10 s of timely saving. A leader that stays stops confirming the majority, and the nodes serve partial pictures.

The flag of jammed replicas was not reused: one replica's earlier fault would then keep a second from stepping down.

Longest time without a picture, on real processes, one run each. With one slow link, the worse of the two other roots counts; with all slow, the range over all three:

| fault for 25 s | before | after |
|---|---|---|
| leader at 16 kB/s | 24.8 s | 2.7 s |
| leader drops packets over 800 bytes | 25.1 s | 2.4 s |
| a follower at 16 kB/s | 1.4 s | 1.4 s |
| all at 16 kB/s | 22 to 26 s | 7 to 13 s |
| all at 22 kB/s | 16 to 24 s | 8 to 17 s |
| all at 30 kB/s | 2.1 to 22 s | 2.7 to 15 s |
| all at 40 kB/s | 1.1 s | 1.2 s |

**Test.** `slow_links::` in the tests of the root tier. A first version expected three saved pictures with all links slow. The test's network ignores lifetimes, so repetitions queue without bound there, and the test now expects the first within 300 s; behind the repetitions of the earlier terms it takes over 60 s.

**Cost.** If all links become slow, up to one election for each replica. Tiers without a backbone are unchanged.

**Second fix.** The independent test of the fix found the bug unchanged on a backbone of under 100 Mbit/s, which the code took for a radio. The configuration now tells. On virtual time, with 1,500 tracks, the gap is 2.0 s at 10 and 50 Mbit/s and 3.0 s at 2 Mbit/s; before, it grew without a limit. The timeout grows with the entry, so 1,490 new tracks at once still take over 3 s (`replaced_during_a_surge`). A fault just after a new tier's first picture took 3.04 s; the test has it after the third. The cost now applies to such backbones too: configured at 10 Mbit/s, with 40 kB/s on all links, 6 of 22 runs on real processes had a gap of over 3 s, at most 10.6 s, against none of 13. Five roots at 0.5 Mbit/s exceeded 3 s in 11 of 34 surges and failovers, against 6.

**Third fix.** The independent backbone test found that a replica which had stepped down led again, and then stayed: no global picture for 12 to 25 s, with two degraded links among five, or with a central leader among three. Stepping down without a limit would never finish a transfer if all links are slow, so the three ways back were closed:

- It campaigned when the second leader stepped down. A replica that could not step down now waits as that leader does. After a leader's death it does not wait.
- Its wait ended with any new term, also one without a leader. It now ends with a known leader, or the timeout.
- The new leader handed over to it as the central replica. It now refuses until it may step down again, so a handover can come 30 s later. This was the only suspect for three replicas, and alone changed nothing in 8 of 8 seeds.

The tests are `two_with_degraded_links`, `saving_resumes_after_two_degraded_leaders`, `is_not_elected_again` and `refuses_a_handover`.

**Open: slow replacements.** Two degraded leaders in a row, or replicas 100 ms or more apart, can take over 3 s (`two_degraded_leaders_are_replaced`, `distant_replicas_replace`). The network of those tests proposes only on whole seconds, whereas a node that becomes leader closes the open cycle at once. On real processes, two of five roots at 16 kB/s gave gaps of 2.2 and 2.4 s.

**Fourth fix.** A degraded replica that won after a leader's death stayed. It now [steps down again](../root-timers-and-radio.md#a-degraded-root-that-is-elected-again), and the flag of jammed replicas is reused after all: it only says whom to prefer, so an earlier fault keeps nobody from a first step-down.

**Open.** The root behind the slow link serves no picture while the fault lasts, as a follower with that fault did before, and `status` names no fault. It hears a leader with a majority, so it offers the global scope. Without that offer it would pull pictures over the same link, so a fix needs the mesh to give up a backbone link that still answers. `a_follower_behind_a_slow_link_leaves_the_global_scope` is the expected failure.

**Failed attempts** at that, in the simulator with 1,500 targets and 10 seeds for each figure:

- A follower that had lacked a committed entry for 600 ms stopped confirming the majority. Behind 130 kbit/s its longest time without a picture was still 23 s, against 25 s.
- The mesh sent a replica's messages by radio for 10 s after a transfer to it had expired. That time fell to 3.0 s, and with all links at 240 kbit/s no global gap exceeded 3 s. But an expiry does not show that the radio is better. With 4,000 targets, radios of 0.5 Mbit/s and a backbone of 150 ms with 30% loss, 10 seeds had a global gap of over 3 s in place of 2, and the longest was 17.5 s in place of 3.7 s. That version already required a radio route and an answering backbone peer. It was left out, because it trades the outage of one root for that of all. A fix needs the measured throughput of both paths.

Most of the step-downs with all links at 40 kB/s had [another cause](retries-congest-slow-backbone.md).
