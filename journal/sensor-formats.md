# Sensor and display formats

## The problem

Real trackers send single updates at their own scan rate, and the node needs a whole list each
second. Real displays take 16-bit track numbers or XML events, and neither knows a partial picture.

## Decisions

Coasting, feed health and several senders were later decided anew, in `feed-health-and-senders.md`.

**Own decoders.** No Rust crate offers CAT062, and the `nmea` crate stops at target number 99. The
risk of an own decoder is a wrong item length, which shifts every later record. So the length table
was taken from libasterix, and a check sends a record with every item and subfield of each edition.

**No edition setting.** The plan was to configure the edition for each source, because it is not on
the wire. A comparison of libasterix's definitions of 1.16 to 1.21 showed equal lengths throughout:
they differ in names and in self-delimiting extensions. A setting would have had no effect.

**Coasting records do not refresh a track.** Taking them would pass a prediction off as data.
Ending the track at the first one would break it at each missed scan. Ignoring them gives the
three-scan rule for both formats.

**A reused number is left out of one list.** The node sees the end of a source only as a missing
number. Without the gap, a new target would inherit the old one's global ID. It costs the new track
one cycle.

**A time stamp that is far off is an error.** Falling back to the arrival time would hide a late feed,
and 2 s at 200 m/s is 400 m. The operator chooses `clock = "arrival"`, and the log says so.

**Rejected updates stop the lists.** The first version counted any valid message as a sign of life.
A ship that lost its GNSS fix would then have sent empty lists, and its sea would have looked
watched and empty.

**Output is a client.** In a root replica, the number map would have to be replicated to survive
failover, and a slow display would be near the critical path. In a client, the map survives node
failover for free, and a radar in a partition can feed its own display. The cost is that a restart
of `publish` renumbers the tracks.

**Packet loss by nftables.** The kernel at hand has no netem. A bridge with a forwarding rule gives
both the topology and the loss, for broadcasts and ARP too. In the first run, 586 of 5,828 frames
were dropped, and the shared target stayed one track over six hops.

## Wrong guesses

- The real capture is from the Adriatic, and the first check fed it to a network at 63° N. The
  picture showed 219.9 m/s on 96.4° for a true 233.6 m/s on 101.7°. The decoder was right: with the
  network moved next to the aircraft, the picture showed 233.3 m/s on 101.7°. Velocities are
  distorted when one network spans 2,500 km, presumably by the tangent plane of the head.
- The same check then failed on an altitude that was 25 m off, against a guessed tolerance of 20 m.
  The radio encoding rounds in proportion to the sigma, which is 150 m in the default error model.
