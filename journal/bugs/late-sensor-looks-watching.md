# A sensor that started after its node looked watching at once

**Found by** the independent test of clients and connectors. A TTM radar with a latency of 8 s was watching in 6 pictures, without its 10 tracks.

**Cause.** The start was counted from the node's first list, although a feed without data also gives lists.

**Fix.** It counts from the first list without a feed fault. The picture of the first tracks thus [waits for them](long-latency-not-watching.md).

**Test.** `the_lists_before_a_sensor_has_started_do_not_count_as_its_first`.

**Open.** From its fourth list on, a sensor that sends heartbeats is watching, also within its first latency. Its input
equals that of a running sensor over an empty sea, and hiding both broke `not_watching`
(`a_sensor_within_its_first_latency_is_not_watching`).
