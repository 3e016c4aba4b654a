# Many clients on one replica

## The problem

Each distinct `bbox` cropped and encoded the picture again, and a client that did not read kept its
answer and a whole picture alive. `trackmesh load` measures it: 2,000 clients with their own 30 km
squares on the leader of `reference`, a third in each format, a tenth never reading. All runs were on a
quiet 32-core AMD EPYC, with new seeds. A phase had only 10 or 15 pictures, so the healthy client's p99
is its maximum.

The floor is the copy of 250 MB a cycle to the sockets, about 120 ms of CPU, plus one encoding of each
track in each text format, about 40 ms. On 8 threads that is 20 ms.

## Options

Picture ages in ms. The first two rows alternated.

| version | healthy p99, without → with load | text areas, p50 / p99 | binary areas, p50 / p99 | leader's peak, MB |
|---|---|---|---|---|
| encode for each client | 452 → 150, 142 → 162, 160 → 215 | 313 to 368 / 488 to 635 | 144 to 171 / 166 to 231 | 692, 715, 741 |
| shared tiles, own threads, chunks | 156 → 158, 166 → 175, 180 → 151 | 166 to 178 / 200 to 230 | 163 to 174 / 198 to 229 | 474, 500, 519 |
| and binary areas before text | 953 → 178, 163 → 162, 146 → 143 | 170 to 185 / 194 to 224 | 142 to 162 / 188 to 213 | 524, 518, 469 |

The 452 and the 953 were in the first 30 s of a run, before any load. The three changes of the second row
were not measured apart.

I had expected the old code to delay a healthy whole-picture client badly. On idle cores it hardly did:
those that waited were the text clients, behind four encoding threads. Sharing the threads then made the
binary areas slower than before, since those had used 16 threads of their own. Waking them first took
back most of that.

Rejected without building:

- **Whole tiles in an answer**, which need no copy. A `bbox` holds exactly its tracks, in order of ID.
- **Encoding the whole picture at the first request.** One small area would cost 250 ms at 300,000 tracks.
- **Shared binary blocks.** A block is 256 consecutive IDs of the answer, and the released format has no
  other. Only the radars and the optional sections are shared.
- **A private copy of each answer.** 300 stalled clients with large areas would hold 1.5 GB.

## Stalled clients

Sharing alone bounds nothing: clients that stall in different cycles each pin another cycle's text. So
everything is charged to one meter, and the oldest holdings are dropped. An answer leaves as copied
chunks, so dropping it needs no access to the connection. With 300 stalled whole-picture clients that
arrive over 30 s, the leader peaked at 666, 711 and 643 MB. After the limit was reached it still grew by
about 20 MB for each 50 clients. Before, a shared limit answered 503 to healthy clients too.

## Decoding

From publishing to decoded at one client, median of 30 pictures in ms, in three alternating runs of
`cargo run --release -p trackmesh-api --example delivery_time -- TRACKS`:

| tracks | on the client's thread | blocks on a pool of 32 threads |
|---|---|---|
| 20,000 | 2.4, 1.9, 2.3 | 1.8, 1.9, 2.1 |
| 300,000 | 27.1, 21.8, 28.6 | 9.9, 9.9, 10.2 |

The gain at 20,000 is within the noise. The list is edited in a serial pass first, which is a second pass
over the memory, so a process with many clients keeps decoding serially once the pool is busy.

## The mechanisms that were kept

| mechanism | effect |
|---|---|
| A picture is split into tiles of 128 neighbouring tracks. A tile is encoded as JSON or GeoJSON at its first use | each track is encoded once a format, and an answer copies exactly the tracks of its `bbox`, in order of ID |
| The whole picture in binary is the entry of the replica's log | no encoding for a client in step |
| A binary area is a delta of its own tracks, with the shared sections of the radars | the cost follows the area, not the picture |
| On a root, heartbeats and the whole picture in binary have their own threads | areas, text and replays do not queue before them. Binary areas precede text |
| An answer leaves in chunks of 128 KiB | a client that does not read holds one chunk, and a share of the [limit](../docs/api.md#access) |
