# An old fix revived an ended track at a berth that the ship had left

**Found by** the independent connector test.

**Symptom.** After the track was `lost`, a new one appeared 1 km from the ship, fresh.

**Cause.** A second receiver holds a moored fix for 18 minutes, and the root forgot the newer one after one.

**Fix.** The root remembers the time of the last fix of each ended track. That is lost in a failover, so it also
tells the receiver to forget the superseded fix.

**Test.** `an_older_fix_of_another_receiver_revives_no_ended_track`.
