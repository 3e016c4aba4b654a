# An old own position counted as current

**Found by** the independent connector test.

**Symptom.** A repeated RMC put a fresh track 757 m off.

**Cause.** An old time stamp was always taken for a wrong clock of the node. Estimated and manual positions
also counted as fixes.

**Fix.** A repeated fix is ignored, and so is an old one while the targets' time stamps confirm the clock.
Refusing every old stamp would stop a TTM radar without time stamps on a node with a wrong clock. Modes E and
M, and GGA qualities 6 and 7, are no fix.

**Test.** `a_repeated_or_delayed_fix_is_not_current`.

**Cost and limits.** A site with a manual position needs `sensor.position`. Delayed fixes are not detected if
the targets have no time stamps.

**Wrong at first.** This rule was too broad, and was narrowed:
[fast-clock-refuses-own-position.md](fast-clock-refuses-own-position.md),
[fixed-site-loses-own-position.md](fixed-site-loses-own-position.md).
