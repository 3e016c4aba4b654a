# A second small area made a radar pull whole pictures

**Found by** the independent client test.

**Symptom.** With 20,000 tracks at 1 Mbit/s, two clients of a radar asked for adjacent boxes of 16 tracks. The root sent
45 kB/s in place of 4, and the first client lost a quarter of the global pictures.

**Cause.** The subscriber pulled the whole picture for 3 s whenever the requested area differed from the live one.
The API already sends the union of its clients' areas, which changes whenever a client comes or goes.

**Fix.** The subscriber pulls the box around the areas of the last 3 to 6 s. A change of that box waits for a
transfer in progress, so that a client that pans cannot abandon each one.

**Cost.** Each change of the box is one keyframe of it.

**Test.** `only_the_box_around_the_areas_of_the_clients_is_pulled`.
