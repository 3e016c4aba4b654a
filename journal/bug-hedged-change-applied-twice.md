# One change in the console took effect twice

**Found by** the independent test of the fixes of inputs and the console.

**Symptom.** While TCP to one replica was cut, an officer saved `friendly` and then `hostile`, both confirmed through
another replica. After the cut the mark became `friendly` again.

**Cause.** The console sends a change to the next replica after 2.5 s. Aborting the first request only closes its
socket, and the kernel still delivers it. The copies shared no identity, and `expected` compares values, so it held again.

**Fix.** All copies have one `Change-Id`: a random number, under which the outcome is saved, and the cycle that the
console showed. A copy that is older than an expired outcome is not applied. Sending to one replica only would
make a change fail whenever that replica hangs.

**Test.** `copies_of_one_change_take_effect_once_also_after_its_outcome_has_expired`,
`a_change_id_reaches_the_node_unless_it_is_malformed`, and "the copies of a change share an ID" in the console.

**Cost and limits.** A new optional header and a new kind of edit between replicas; saved pictures keep their format.
A console whose picture is over 20 cycles old can get 504. Saving again after "Not confirmed" is a new change, and the
unconfirmed one may still take effect later, once.
