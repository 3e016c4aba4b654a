# New sources made a radar with unlisted tracks look watching

**Found by** the fault search: `false_coverage` in seed 700127.

**Cause.** The unbound sources were the track count of the last request less the bindings. Five sources that began after that request made up for five that the partition root lacked.

**Fix.** The root keeps the numbers of the sources that began after the request, and leaves them out of that difference. Every end that a report shows is taken out of the count, also a reused number.

**Test.** `new_sources_do_not_make_up_for_the_unlisted_ones_in_the_coverage`.

**Cost.** None.
