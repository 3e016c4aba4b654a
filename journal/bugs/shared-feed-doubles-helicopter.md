# Two senders on one feed showed a helicopter twice

**Found by** the independent test of the fixes of inputs and the console.

**Symptom.** A target at 30 m/s had an air track, and a surface track from a sender without altitudes.

**Cause.** To [keep a drone above a ship](aircraft-dropped-as-duplicate-of-ship.md), every such pair up to 40 m/s was refused.

**Fix.** A pair that has formed above 40 m/s holds at any speed. It must fit an elliptical
gate, which is narrow in range where the round gate is as wide as the error in azimuth.

**Test.** `a_helicopter_that_one_sender_holds_without_an_altitude_is_listed_once`.

**Undone.** A pair also formed above 15 m/s. A helicopter that followed a boat at 18 m/s then hid the boat.

**Open.** A helicopter that has never exceeded 40 m/s is listed twice. Its records equal those of a drone above a ship, and
hiding the ship is worse. The expected failure is `a_helicopter_that_has_always_been_as_slow_as_a_ship_is_listed_once`.
