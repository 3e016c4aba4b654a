# `closest_approach` warned up to 10 s late, and never with a short duration

**Found by** the independent test of the clients at c7adeaa, find 23, and the review of the manual, row 51.

**Symptom.** With `duration_s` 3, five near collisions raised no alarm. With 60, the alarm came 52 s ahead.

**Cause.** The two tests that confirm an approach, 5 s apart, both had to fall inside `duration_s`.

**Fix.** The search looks 5 s further, and as far again as the zone was untested, so the approach is confirmed when it becomes due. Such zones are tested in each picture while that is cheap. Refusing short durations would have left saved zones silent. A filter with which a trigger can never fire is refused.

**Test.** `a_closest_approach_with_a_short_duration_raises_its_alarm_at_any_phase` and `a_filter_with_which_a_trigger_never_fires_is_refused`.

**Cost and limits.** Five times as many predictions give noise more chances. On 5,060 s of the Solent recording with four radars and one seed, the old rule raised 5 alarms and the new one 8. A variant that needs the prediction in every picture for 5 s raised 3. It was rejected because it can miss what the old rule found. No alarm was compared with what the vessels did.
