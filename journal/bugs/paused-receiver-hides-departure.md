# A departing ship stayed at its berth after one receiver died

**Found by** the independent test of clients and connectors.

**Symptom.** The track was 585 m off and fresh, although a second receiver heard the ship every 6 s.

**Cause.** That receiver was paused until the moored fix would be late, after 180 s.

**Fix.** A pause ends when the interval shortens, or the reporting node is out of contact. The request to resume
is repeated until a fix comes, because a reply can be lost.

**Test.** `a_paused_receiver_reports_the_departure_of_a_moored_ship`.
