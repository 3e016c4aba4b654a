# `fleet` accepted two roots with one backbone address

**Found by** a lead from the review of the commands, and reproduced with the example fleet: exit code 0 and six files.

**Cause.** Only the IDs were compared across rows.

**Fix.** The error names the address and both lines. A node still accepts such a table, because a new station may take over
the address of the dead one that it replaces.

**Test.** `each_fleet_error_names_its_line_and_cause`.
