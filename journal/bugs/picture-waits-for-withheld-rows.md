# A picture waited for rows that no radar would send

**Found by** a trace of the awaited tracks at each close of `csma`.

**Symptom.** On a busy channel most cycles closed at their deadline, 1.4 times the usual time plus 30 ms, with one to six tracks missing. Those were a cycle old in that picture.

**Cause.** The root merge takes no data from a redundant source alone. It applied that as soon as it had made a source redundant, but the radar learns of that from a reply, which can be lost or omitted. The head had sent that row as the track's data, and so left out the later ones. The root merge also waited for a track whose responsible sources had all ended.

**Fix.** A source counts as redundant once a request of its radar states an assignment that includes the change. An end releases the wait if only such sources remain.

**Tests.** `a_source_refreshes_its_track_until_its_radar_has_learned_that_it_is_redundant` and `a_picture_does_not_wait_for_a_track_whose_responsible_sources_have_ended`.

**Cost.** Until that request, a test row of a source that was responsible before can start the data of a cycle.

**Still open.** The picture can wait for a new track whose only source does not repeat its row while its label is under way.
