# The console saved wrong addresses in a watch list

**Found by** the independent test of the console at c7adeaa, finds 6 and 7.

**Symptom.** `257 999 002` became three addresses. A second save after a conflict dropped the other officer's address.

**Cause.** Each word was padded to an address, and the list was compared as one value.

**Fix.** An MMSI can be in groups, and any other incomplete word is refused. A conflict merges the additions and removals.

**Test.** `a watch list takes an MMSI in groups`, `a conflict in a watch list`.
