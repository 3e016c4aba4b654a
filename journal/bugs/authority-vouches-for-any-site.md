# The certificate authority could vouch for any site

**Found by** the review of the journal at c7adeaa, row 31.

**Symptom.** The holder of `ca.key` could impersonate any site to a browser that trusted `ca.crt`.

**Cause.** Name constraints were an option.

**Fix.** A new authority is limited to the host names of its nodes, their radio subnet and the /24 or /64 of their addresses. Exact
addresses would need a new `ca.crt` for each new station, and all private ranges would include the other sites of an intranet.

**Test.** `an_authority_is_limited_to_the_names_and_subnets_of_its_nodes_by_default`.

**Cost.** A node in another subnet or domain needs a new `ca.crt` from the same key.
