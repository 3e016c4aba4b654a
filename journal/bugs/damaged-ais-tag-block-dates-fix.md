# A damaged tag block dated an AIS fix

**Found by** the independent test of the sensor fixes.

**Symptom.** One wrong digit of `c:` gave a fix a wrong age.

**Cause.** The checksum of the tag block was not checked.

**Fix.** Such a stamp is ignored. On a feed with stamps the message is dropped, unless it concerns a distress, since its arrival may be much later. After three successive wrong checksums the stamps count again, so a multiplexer that computes them wrongly loses no vessel.

**Test.** `an_ais_tag_block_with_a_wrong_checksum_dates_no_fix`, `a_damaged_tag_block_of_a_delayed_feed_costs_its_fix_unless_every_checksum_is_wrong`.

**Cost.** None.
