# The console could keep a picture after a logout

**Found by** the test `a viewer changes only their password, and logs out`, which failed once on a loaded host.

**Symptom.** The banner did not change to NO PICTURE within 60 s.

**Cause,** from reading. The end of a session cleared the picture once. A frame that the worker had already posted then set it again.

**Fix.** A frame that arrives while the session is refused is dropped.

**Test.** Only that one, which does not force the order. The failure was not reproduced.
