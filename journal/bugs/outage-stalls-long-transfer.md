# After a link outage, a long transfer sent one fragment a second

**Found by** the expected failure `a_slow_keyframe_arrives_on_every_seed`.

**Symptom.** A keyframe of 1.2 MB took 40 s or more at 1 Mbit/s in a third of the runs. Between two meshes, an outage of 2 s delayed
500 kB by 43.6 s, and after one of 5 s the message never arrived.

**Causes.** An outage drops the whole window of 96 fragments. The repair assumed that a gap shows in the receiver's mask of 64 fragments.
But nothing later had arrived, so each timeout of 1.2 s repaired one fragment, and that progress reset the backoff. A longer outage also
ended the route, and with it the transfer, which then started again.

**Fix.** A repair that arrives while the next fragment has not proves the loss of that one, and a repair four times as long follows at once.
A bulk transfer that has made progress waits for its route until its six repairs have failed. The frames are unchanged.

**Tests.** `a_transfer_resumes_at_its_full_rate_after_an_outage_of_its_only_link` failed for each cause.
With the first fix alone, the keyframe arrived by cycle 45 on 20 of 20 seeds.

Three of those seeds still failed `a_slow_keyframe_arrives_on_every_seed`. It required 10 pictures in fixed cycles, and a random outage of
the only link fell into them, in which no picture can arrive. It keeps that assertion, with one scripted outage during the keyframe in place of
the random ones. A first replacement, which allowed gaps of 6 cycles, was rejected in review as looser.

**Cost.** A transfer to a dead receiver keeps its payload for up to 35 s at 1 Mbit/s, and sends at most 127 more fragments.
