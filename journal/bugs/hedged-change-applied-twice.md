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
A console whose picture is over 20 cycles old can get 504.

## An unconfirmed change overwrote the next one

A note went from A to B without confirmation, and the officer then saved A. The late request still met its condition,
and real replicas ended with B.

Before its next change of a mark, the console sends an empty change under the nonce of each unconfirmed change of a
mark, and likewise for zones. A nonce has one outcome, so the late request has no effect: real replicas end with A.
Repeating the change itself would apply what the officer has abandoned. The test is "an unconfirmed change is
cancelled before the next change of a mark".

**Cost and limits.** One more request, without whose answer the next change is not sent.

At first the nonces were in the page's memory, so a reload, the natural reaction to "Not confirmed", forgot them. Each
was then in `sessionStorage` from before its request until its outcome is known, which also covers a reload while the
answer is pending. The tests are "a reload does not forget an unconfirmed change" and "… a pending change".
Both raced with the delayed update of the address, from which the reloaded page takes its selection, and failed on an
idle machine. They now wait for the address.

The independent operator test closed the tab instead, which discards `sessionStorage`. The nonces moved to
`localStorage`. That alone let one tab cancel the pending change of another, which then read the empty
change's 200 as its own. So a nonce was stored only once its tab stopped waiting: on an uncertain answer, or on
`pagehide`. Meanwhile it was in `sessionStorage`. A Web Lock was tried first, but the independent test
opened the console under a host alias, which is no secure context, and no change could be sent.
[Duplicated](duplicated-tab-cancels-change.md) and [crashed](crashed-tab-change-lands-late.md) tabs broke that design.
