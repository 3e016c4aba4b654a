# Concurrent runs of `up` shared ports

**Found by** the independent test of the checker. With eight or more runs at once, nodes exited with "Address already
in use".

**Cause.** A run reserves a loopback address by holding one port on it, and only probes the ports of its nodes. From
the eighth address on, that port was computed modulo a range that depended on the number of nodes. Two runs of
different sizes then held different ports of one address, and their nodes' ports overlapped.

**Fix.** The port depends on the address alone. An address whose port leaves too little room is skipped.

**Test.** `many_runs_of_different_sizes_get_different_addresses`: 20 runs had 8 addresses before the fix.
