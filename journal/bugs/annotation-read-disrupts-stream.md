# Reading the annotations on a radar took the global picture from its other clients

**Found by** the independent client test.

**Symptom.** With a read every 4 s, a stream of 10 tracks got 12 global pictures in 40 s.

**Cause.** "No tracks" was a point at 0° N 0° E, which was united with the clients' area. Each change of the
area cost two keyframes.

**Fix.** That area is now known as empty. It takes a picture of any area, and never widens or replaces another.

**Test.** `a_request_for_no_tracks_leaves_the_area_of_the_other_clients`.
