# An aid to navigation with an inoperative receiver gave a fresh track

**Found by** the independent test of clients and connectors.

**Cause.** The time stamp 63 was read from every AIS position report except message 21, whose field has another name.

**Fix.** That message gives no fix either.

**Test.** `the_position_of_an_inoperative_aid_to_navigation_is_no_fix`.
