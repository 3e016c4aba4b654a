# After a long outage of the root majority, targets stand twice or swap their IDs

- **Found by** a rerun of an earlier regression scenario: 59 radars and 1,600 targets, 500 of them in a lane of 6 by 2 km. Two of three roots are down for 200 s.
- **Symptom.** Of 24 seeds, 4 have a short double at 8c86171, and on one of them two targets swap their IDs two cycles after the outage. 1aed476 has doubles on 3, and aedcfb8 on none. Each commit ran its own checker.
- **Cause.** Not traced, so it is unknown whether the nodes regressed or the checker became stricter. The open bugs of tracks that lack data for a minute have the same effects.
- **Open.** No fix was tried.
- **Test.** The expected failures `long_root_outage::`, with 15 radars and one lane. Of its first 60 seeds, 4 have a double and 1 a moved ID.
