# A silent TCP connection hid a reused TTM number

**Found by** the independent test of clients and connectors. A ship 330 m away took the ID of an ended one.

**Cause.** The feed noticed a lost connection by the absence of a socket. After 15 s of silence the next one opens in the same call.

**Fix.** Any error of the connection counts as a disconnection.

**Test.** `a_silent_connection_hides_no_reuse_of_a_number`.
