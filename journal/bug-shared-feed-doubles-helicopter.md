# Two senders on one feed showed a helicopter twice

**Found by** the independent test of the fixes of inputs and the console.

**Symptom.** A target at 30 m/s had an air track, and a surface track from a sender without altitudes.

**Cause.** To [keep a drone above a ship](bug-aircraft-dropped-as-duplicate-of-ship.md), every such pair up to 40 m/s was refused.

**Fix.** A pair also forms above 15 m/s, which few ships reach, and then holds at any speed. It must fit an elliptical
gate, which is narrow in range where the round gate is as wide as the error in azimuth.

**Test.** `a_helicopter_that_one_sender_holds_without_an_altitude_is_listed_once`.

**Cost.** A drone that keeps directly above a boat at over 15 m/s hides the boat until they part.

**Open.** A helicopter that has never exceeded 15 m/s is listed twice. Its records equal those of a drone above a ship, and
hiding the ship is worse. The expected failure is `a_helicopter_that_has_always_been_as_slow_as_a_ship_is_listed_once`.
