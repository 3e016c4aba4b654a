# A false position names a ship that it passes

**Found by** a sweep of `tour`, as seed 960004 (`wrong_identity`).

**Symptom.** A ship's AIS position jumped by 1.7 km, to about 200 m from another ship. That ship then showed its identity for a minute.

**Cause.** Only an emitter without a binding had to fit clearly or wait for a further fix. One that disagreed with its track moved to
any other with a positive score, here 0.7 nats at a cost of 14.9. A failover then restored the binding as a confirmed one.

**Failed attempt, undone.** For an emitter that disagrees, a move to another track counted as a first binding. The independent test of
that change found 12 or 13 of 25 transponders on no track for 4 to 10 pictures, because a refused move also unbinds the emitter from its
own ship. After the further fix, it could still name the other ship.

**Fix.** While an emitter disagrees and its velocity still fits, the doubtful choices are dropped before the assignment, so it keeps its own ship.
A track that has begun since the previous fix is exempt, because it can be the true one of a wrong binding. In a sector without a radio, of 108 cases each:

| the false position | named the other ship before | after |
|---|---|---|
| passes it at 100 m | 39 | 6 |
| passes it at 50 m | 81 | 69 |
| keeps pace with it, or drifts past it, at 60 to 210 m | 103 | 79 |

The rest have a fix that fits clearly, or bind after a split from their own ship. Wrong bindings were corrected no later than before.
On real processes, with ships up to 40 km from their radars, the other ship was named in 817 of 10,400 samples, against 949.

**Wrong guess.** The first test put the false position 120 m from a ship with the same velocity. That is a clear fit, and still
binds. It is the open bug of `silent_transponders`.

**Test.** `a_false_position_that_passes_another_ship_does_not_name_it`.
