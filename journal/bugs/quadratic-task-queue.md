# The queue of an overloaded root merge took quadratic time

**Found by** the review of crash and hang risks at c7adeaa, by reading.

**Symptom.** Each message scanned the whole queue, and each replaced one sorted it, on the event loop.

**Cause.** The queue had no index by head.

**Fix.** `QueueOrder` has one, and keeps the same order.

**Test.** `the_order_is_that_of_a_stable_sort_of_a_list`. The gain was not measured.
