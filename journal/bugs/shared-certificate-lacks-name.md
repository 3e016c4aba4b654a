# A shared certificate lacked one node's name

**Found by** the independent test of the fixes of inputs and the console.

**Symptom.** Configurations in two directories named `../shared.crt`, which got the address of only one.

**Cause and fix.** The requests were grouped by the path as written. They are now grouped by the resolved path.

**Test.** `two_paths_of_one_certificate_give_it_the_names_of_both_nodes`.
