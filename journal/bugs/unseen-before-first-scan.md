# Ships were `unseen` before a radar could have listed them

**Found by** the independent test of the fixes of inputs. A sensor with a latency of 15 s started, and all 20 AIS ships in its range became `unseen`. The release aedcfb8 has it too.

**Cause.** The coverage of a radar grows with the share of its first scan that its lists can show. The case of a radar without
tracks omitted that factor. The share was also counted from the start of the node, although a sensor can start later.

**Fix.** A radar without tracks covers a ship only after its first scan and its latency, counted from its first list without a feed fault.

**Test.** `a_ship_is_unseen_only_10_s_after_the_first_scan_has_been_listed`. It expects about 29 s, and had 14 s, or 11 s with a late sensor.

**Cost.** After a start over an empty sea, a false transponder becomes `unseen` later, by up to a scan and the latency.
