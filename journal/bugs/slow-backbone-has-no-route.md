# A backbone with a delay of 300 ms was worse than a cut one

**Found by** the independent test of the core with delayed frames at c7adeaa, finds 1 and 2.

**Symptom.** A root behind such a link served nothing, and its radars formed no partition. Radars that had chosen it as their gateway fell silent, and a tier that started on such links saved nothing.

**Cause.** A backbone link counted as broken 550 ms after the newest frame that was known to have crossed it, and that knowledge is a round trip old when it arrives. So the link carried no packet. Its hellos still brought the global candidacy, by another rule.

**Fix.** The timeout is the measured round trip plus 350 ms, from 550 to 1,350 ms. Routes and candidacies use the same test, so a slower link counts as cut.

**Test.** `a_tier_starts_and_saves_on_a_backbone_with_a_delay_of_300_ms`.

**Cost.** On a backbone with a round trip of over 200 ms, a cut is noticed later by the difference.

**Wrong guess.** The first test had its roots within radio reach, and passed without the fix.

**Open.** A root whose radio and backbone both have a delay of 400 ms still attracts radars as their gateway. In one run on real processes their tracks stayed fresh, but they were not watching for up to 19 cycles. The choice of a gateway ignores delay.
