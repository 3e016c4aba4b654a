# A preempted radar reported its last list as the new one

**Found by** the runs of `capacity`, and of `scale` on a saturated host, as `wrong_age` and `not_fresh`.

**Symptom.** A track had age 0 in the cycle after its only source had ended, at the prediction of the last observation. The new list had left the generator within 74 ms.

**Cause.** A radar reports the list that it holds if the next is 90 ms late. The event loop learns from `ppoll` whether the feed has input, and reads the clock afterwards.
A process that loses its core between the two handles the timeout before the list that is waiting in its socket. This was read from the code and one traced track.

**Wrong guess.** Three paths in the root merge that copy data between tracks.

**Fix.** A timeout at 89 ms or later only notes that the list is missing. The held list is reported at least 1 ms after that, so the driver has polled its input in between.

**Test.** `a_timeout_that_precedes_the_waiting_list_after_a_preemption_reports_no_old_list`.

**Remains.** If the generator itself is over 90 ms late, the radar rightly reports the list that it holds, and the checker, which assumes punctual lists, counts the same kinds.
