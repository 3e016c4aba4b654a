# A restart of a radar node ended or misdated the tracks that had no observation

**Found by** the independent test of the connectors.

**Symptom.** After a restart, a track that coasted without a stated age was 64 s old, whatever it had been. It could merge
with a boat 1.2 km away, and the sighting of its `stale` alarm was 12 km off. Under NOGO, in a GNSS outage or with FPLT,
the tracks ended as `lost` and returned under new IDs.

**Cause.** A new boot could only list a track, with a time, or leave it out, which ended it. It has no time for such a track.
Two guesses of the age had failed: the smallest made tracks fresh, and the largest gave the merges.

**Fix.** The node lists no such track, and names its number in each request. The root keeps the old boot's track of that
number, with its own data, as if it coasted. The first observation is a new source, which resumes the track by the usual
association. Until the node has read a whole scan, the root ends no track whose number it has not seen.
A pause likewise no longer ends a track whose next record is a prediction: the next observation decides.

**Rejected.** Binding the number to the old ID at once. The sensor may have reused it while the node was down, and the node
has no state to test that against.

**Tests.** `an_unobserved_track_keeps_its_id_and_its_age_across_a_reboot_and_a_failover` and the two after it, and
`crates/formats/tests/input/unobserved.rs`. On real processes, with a restart after 12 s of coasting, the age went from 16 to
66 and now goes on with 17. With FPLT, NOGO or no GNSS the IDs now stay, also after 30 s and across a failover.

**Cost.** A request has an optional trailer. A track that no root knows is not shown until its first observation.
A number that the sensor reuses while the node is down keeps the old track stale for as long as the new one has no observation.
