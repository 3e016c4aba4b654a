# `correct` denied a saved correction

**Found by** the independent test of clients at c7adeaa, find 7.

**Symptom.** With a cut-off root as its first URL, it printed NOT IN EFFECT, listed nothing, and refused the undo.

**Cause.** `fetch_corrections` ignored `scope`.

**Fix.** It takes the first node with a global picture, and fails without one.

**Test.** `corrections_are_read_from_a_node_with_a_global_picture`.
