# Stations that a resize had left out admitted a revoked user

**Found by** the independent test of the operator's fixes, find 2. The fix for [an idle leader](idle-leader-locks-out-users.md) had reopened it; c7adeaa has it too.

**Symptom.** After a resize from three members to one, a user was revoked and the member stopped. The other two stations gave that user the partial picture, although they had heard the later epoch save 19 further cycles.

**Cause.** The lease read only the foreign replicas that are heard at present. The recorded lag covered only the own epoch.

**Fix.** The replica also records its lag behind another epoch that saves. That lasts 60 s, as within an epoch. In a retired epoch, which never catches up, it does not expire.

**Test.** `stations_that_a_resize_has_left_out_stay_lagging_after_the_successor_stops`.

**Cost.** Those stations answer users with 503 while the successor is down. The lag is in memory: after a restart out of contact, they count as cut off and admit the users that they last saved.
