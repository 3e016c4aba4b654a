# Pacing the output to a display

`publish` lost data on links that are slower than the host's, and exited 0.

| link | before | after |
|---|---|---|
| UDP, 10 Mbit/s, 64 kB queue, 300 CoT tracks, ten pictures | 60 to 69 tracks never arrived | 3,000 of 3,000 events arrived |
| TCP, 200 kbit/s, 100 CoT tracks, 40 s | 50 to 78% of the events had expired on arrival | 0 of 2,233; a warning names the skipped pictures |

Both are single runs of real processes through a shaped loopback interface.

## UDP

The wrong assumption was that 100 Mbit/s is a safe default. The mean load was 12% of the link, but each
picture left as one burst, in the order of the IDs, so the queue dropped the same tail each second.

- **Spread each picture over half a second.** Chosen. The last track of a large picture leaves up to
  500 ms later than before; `--rate-mbit-s 100` restores the old timing. A batch under 62 kB leaves at
  1 Mbit/s, so that a small picture is not delayed by the whole half second.
- **Start at another track in each picture.** Also chosen, since UDP gives no feedback and some link will
  always be too slow. Ends still go first, because a CAT062 number can pass to a new track within a batch.
- **Spread over the whole cycle.** Not tried: any delay of the sender would then skip a picture.

## TCP

`write` returns once the kernel has the data, and acknowledgements kept arriving, so no timeout fired.
`TCP_NOTSENT_LOWAT` would bound the unsent bytes, but not those in a deep queue on the path, and was not
tried. `publish` now takes the next picture only once the socket has no unacknowledged byte. On a link
whose round trip exceeds a second, that skips pictures which would have fitted.

A single picture that takes over 5 s still holds events that expire on the way. They state their true
times, and the warning names `--bbox`.

## UIDs

Separate networks gave different ships the same CoT UID. The key's fingerprint would name a network, but
changes with each key. The epoch was tried first, on the wrong guess that it is random: the first epoch of
every network is 0, and five networks still shared one UID. The leader now draws a network ID for a history
that has none, and every later picture inherits it, also across a recovery.
