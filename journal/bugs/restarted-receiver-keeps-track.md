# A track stood for 10 minutes after its receiver had restarted

**Found by** the independent test of clients and connectors.

**Symptom.** An aircraft left the range, its receiver restarted, and the silent track was never `lost`.

**Cause.** A node that heard nothing sent nothing, so it looked out of contact.

**Fix.** A node with a transponder input sends heartbeats from its start.

**Test.** `a_track_is_lost_if_its_receiver_restarts_and_hears_nothing`.

**Cost.** One empty report every 2 cycles from such a node.
