# Slow scans worsen the velocity of turning aircraft (partly fixed)

**Found by** the independent test of the association.

**Symptom.** One radar scans in 1 s and two in 2.5 s, and aircraft turn at up to 12°/s. On some seeds the fused
velocity has an error of 2.96 m/s, against the best radar's 1.57. aedcfb8 has 2.85.

**Cause.** A head that lacked part of its usual load waited only 10 ms, less than a retransmission can take. It then sent the
fusion of the two slow radars, whose observations can predate a turn. The fast radar's report added no target, so no supplement followed.

The first guesses were the weights of the fusion, and track breaks of the fast radar. Of 24 seeds, 11 failed, 8 without those
breaks, and none without radio loss and outages.

**Fix.** If some air track is predicted for over 1 s, such a head waits 25 ms longer. Failing seeds fall from 27 to 1 of 120.
A wait of over 70 ms would let the root close the cycle without that head.

**Cost.** With 60 radars, 44 of them slow, the median track age changes by -1 to 3 ms on 6 seeds, and no promise breaks.

**Test.** `turn_beside_slow_scans`.

**Open.** A report that takes longer still misses the picture. With 20% loss and 15% outages, 6 of 36 seeds fail, against 18 before.
`turn_during_link_outage::velocity_error` is the expected failure.

**Redrawn seeds.** Of the first 100 seeds of the search, 74 and 84 newly fail. Over 40 seeds each, their scenarios fail 0 and 1 times
with the fix, and 1 and 5 times without it.
