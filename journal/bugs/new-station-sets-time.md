# A new station with its clock ahead made the cycle offset run away

**Found by** the independent operator test. Beside a tier of one replica, the offset grew by the error 30 times a second, and empty pictures were saved.

**Cause.** The station listed only itself, and so was its own majority. The member caught up with it and raised the offset, which put the station ahead again.

**Fix.** A replica follows wall clocks only after it has been part of a working majority.

**Test.** `a_new_station_is_no_majority_by_itself`.

**Cost.** Replicas that have not formed a majority since their start follow no step of their clocks.
