# API connections used up a root's file descriptors, and stopped all saving

**Found by** the independent test of clients and connectors.

**Symptom.** Under a hard limit of 4,096 descriptors, 4,500 connections left a gap of 84 cycles in the archive.

**Cause and fix.** The limit of 8,192 connections assumed the descriptor limit of the packaged units. It now
leaves 256 of the process's descriptors free.

**Test.** `connections_leave_descriptors_for_the_archive`.

**Wrong at first.** The limit was read once at the start, and the first case, which lowers it with `prlimit`,
still failed.
