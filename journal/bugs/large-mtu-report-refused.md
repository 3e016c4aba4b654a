# With a large MTU, the root refused the reports of the heads

**Found by** the independent fusion test.

**Symptom.** At 8,900 bytes, 102 of 400 targets appeared, and at 65,000 none.

**Cause and fix.** The decoder takes 4,096 members a message, and the encoder limited only rows and bytes. It
now splits by members too.

**Test.** `a_report_with_many_members_decodes_at_every_message_size`.
