# The manual gave the write token of the roots to every radar

**Found by** the review of the journal at c7adeaa, row 9.

**Symptom.** A captured radar could make changes through the API of the roots.

**Cause.** "Give all nodes the same token" was meant for the failover of the console, which only reads.

**Fix.** The manual separates the tokens, and `validate` refuses a radar with the write token of a root. Such a node still starts.

**Test.** `a_new_fleet_gives_no_radar_the_means_of_a_root`.
