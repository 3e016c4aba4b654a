# A client stayed on a partial picture beside a connected radar

**Found by** the independent client test.

**Symptom.** `watch RADAR ROOT` printed 30 partial pictures and no global one while only the root was cut off.

**Cause.** The client took a heartbeat without a picture as a node without one. A radar pulls only on demand.

**Fix.** While it accepts partial pictures, the client asks each idle node for the empty area once a second.
Moving the stream there in turn would have interrupted the partial pictures, and a subscription by the heartbeats
would have used the radio all the time.

**Test.** `only_a_client_without_global_pictures_asks_a_radar_that_has_announced_none`.

**Cost.** One picture without tracks a second on the radio of each listed radar, during an outage.
