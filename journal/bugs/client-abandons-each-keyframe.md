# A client with several URLs got no picture on a slow link

**Found by** the independent test of the transfer fixes.

**Symptom.** The client changed its node every second, and each new stream began with another keyframe.

**Cause.** A late heartbeat was taken as a late node. The keyframe itself delays the heartbeats of its sender.

**Fix.** After as many changes without a picture as there are nodes, lateness moves the client no more. A stall
still does. Never leaving a first keyframe was rejected, since it keeps a client on one slow node beside a fast one.

**Test.** `a_keyframe_on_a_slow_link_completes_although_it_delays_the_heartbeats`.

**Cost.** On such a link, each picture is preceded by about one second of abandoned transfer for each node.
