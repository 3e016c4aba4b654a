# A crew's `hostile` mark moved to an airliner overhead

**Found by** the independent test with recorded runs at c7adeaa, finds 16 and 1, and the independent test of clients at c7adeaa, find 12.

**Symptom.** The waiting mark of a vanished boat was saved on an aircraft at 7,000 m. The mark of a beacon beside a vessel became that of a lost track.

**Cause.** `TrackReference` described a target only by its position and its radar sources.

**Fix.** It also holds the domain and the address. The address and `replaces` rank first. A track with another domain or address never matches, and a match by position also needs a similar velocity and no address. An unmatched mark keeps its address and sources, so it returns.

**Test.** `a_position_does_not_override_another_domain_velocity_or_address`, `a_reference_follows_its_address_and_its_replacement_beside_a_neighbour`.

**Cost.** Three optional fields in a crew's change. A second vessel that appears within 60 s, alone, at the dead reckoning and with the same velocity still takes the mark: no observation tells it from the first.
