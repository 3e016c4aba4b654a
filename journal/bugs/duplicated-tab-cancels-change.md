# A change that a duplicated tab had cancelled was shown as saved

**Found by** the independent test of the clients.

**Symptom.** A tab that asked for the write token was duplicated, and the copy saved another mark. The first tab then got 200 and closed its form, but nothing was saved.

**Cause.** The copy inherited `sessionStorage`, took the nonce there for its own from before a reload, and cancelled it. The outcome of a cancellation was a success, which the cancelled change shared. The console assumed that it could tell whether any tab still awaits an answer.

**Fix.** The leader records a cancellation as a conflict, so 200 always means that the change itself was applied. A nonce is stored only while a request is in progress or uncertain, not during the token prompt.

**Rejected.** A "cancelled" flag in `localStorage` reaches other tabs asynchronously, and could arrive after the 200.

**Tests.** `a_change_and_its_cancellation_share_a_success_only_if_the_change_is_first`, and "a duplicated tab does not cancel a change that waits for the write token".

**Cost.** An empty acknowledgement with a `Change-Id` gets 409 in place of 200.
