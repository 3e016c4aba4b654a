# After a suspend of its host, a client rejected every partial picture

**Found by** the independent client test. `watch` showed nothing for the rest of the partition.

**Cause.** The client measured the time since its last global picture on a clock that omits a suspend, so each partial picture looked early.

**Fix.** The client, and the age of a picture in the API, use a clock that counts a suspend. The client also trusts a scope that it already follows, and measures from its last accepted picture. The wall clock was rejected: a client on a radar's host shares that radar's error.

**Test.** `a_partition_goes_on_after_the_clock_of_the_client_stood_still`.

**Cost.** One small dependency, `boot-time`.
