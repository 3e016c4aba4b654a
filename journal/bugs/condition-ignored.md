# The condition of a change was ignored

**Found by** the independent client and console tests.

**Symptom.** `revision` in the query of a PUT or the body of a DELETE, and `expected` in the removal of a
mark, had no effect, so another officer's change was overwritten with 200. An `expected` text with a trailing
line break never matched. A wrong method gave an empty 405, and a change on a radar 403 instead of 404.

**Cause.** Each handler parsed only the part of the request in which it expected a condition. Reading the
code showed one more: a PATCH without effect returned before its condition was tested.

**Fix.** Every change parses both its query and its body, and honours or refuses each member. `expected` is
trimmed like the values.

**Tests.** `no_condition_is_ignored` in `crates/api/tests/api/annotations.rs`, and
`a_condition_applies_to_a_removal_and_to_an_edit_without_effect`.

**Cost.** A request with an unknown parameter or member, which was accepted, is now 400.
