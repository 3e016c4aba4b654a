# `status` took no knowledge for no alarm

**Found by** the independent operator test.

**Symptom.** "No alarms" on a follower with a dead radar, on any root with a dead replica, and with two roots of one ID. Exit 2 for a node that was down. `retention` called a running root of an older release absent, and changed its limit. `replace --new` told the operator to configure two replicas, which was invalid.

**Cause.** Only the leader knows the radars, and the command ignored that it had found none. No status described the other members.

**Fix.** A missing leader is an alarm that says how to reach it. Each replica lists `member_faults`. A command reads the status before it changes anything. `replicas` takes 1 to 5 IDs, with a warning for an even number.

**Test.** `a_dead_station_is_reported_and_replaced_without_a_restart_of_the_others`, `the_status_of_the_leader_names_each_faulty_member`, `the_status_of_a_root_names_a_member_whose_id_two_nodes_use`.

**Cost.** `status` on a follower alone, without `api.replica_urls`, always exits 1.
