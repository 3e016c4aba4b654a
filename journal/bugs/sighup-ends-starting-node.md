# SIGHUP ended a node that was starting

**Found by** an independent test, as a lead.

**Symptom.** A radar that got SIGHUP while it read its key file was terminated.

**Cause.** The handler was registered only after the files, the feed and the archive were opened. By the code, a root with a backbone survived most of that time, but kept the keys that it had already read.

**Fix.** The handler is registered before the configuration is read. A signal during the start reloads the keys and the backbone addresses afterwards.

**Test.** `a_starting_radar_survives_sighup_and_reloads_its_keys`.

**Limit.** The signal still ends a process that has not yet parsed its arguments.
