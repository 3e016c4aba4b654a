# Fuzzing the parsers

## Problem

The parsers had property tests with a few random byte edits. Those rarely pass a checksum or reach a second message, and no parser
had had a coverage-guided run.

## Options

| option | verdict |
|---|---|
| More cases of the property tests | They get no feedback, so they do not build a sequence of valid messages. Kept for what the tests can afford. |
| A `fuzz/` directory outside the workspace | No test compiles it, so it breaks unnoticed. |
| A workspace crate whose targets run both as seeded tests and under libFuzzer (kept) | The tests take 2 to 3 s. libFuzzer is an optional dependency, and needs no nightly compiler, since safe Rust needs no sanitizer. |

Each target returns how many items of its input were valid, and a test requires that every seed has one. That test failed
when the index got a new format version: its target would otherwise have tested only the comparison of the first eight bytes.

## Runs

Each target ran for 60, 420 and 180 s on one core of a busy host, with one growing corpus, debug assertions, inputs of up to 4 KiB,
a timeout of 20 s and 2 GB of address space. The last run was at `d25156e1`, and the corpus of `index` started afresh for it.

| target | executions, millions | edges in the last run | peak memory, MB |
|---|---|---|---|
| `cat062` | 4.0 | 2,589 | 45 |
| `cat010` | 3.7 | 2,693 | 45 |
| `cat048` | 3.1 | 2,714 | 44 |
| `mavlink` | 3.8 | 3,190 | 44 |
| `cat021` | 7.4 | 583 | 38 |
| `nmea` | 2.2 | 3,604 | 46 |
| `fleet` | 0.5 | 2,149 | 41 |
| `basestation` | 6.6 | 1,186 | 42 |
| `ais` | 4.6 | 2,002 | 44 |
| `messages` | 3.5 | 8,676 | 53 |
| `reports` | 3.4 | 1,719 | 43 |
| `pictures` | 4.7 | 2,898 | 127 |
| `tiles` | 8.6 | 4,135 | 80 |
| `spool` | 3.3 | 3,298 | 44 |
| `index` | 0.3 | 3,344 | 63 |
| `requests` | 12.5 | 2,412 | 45 |

None of these runs found a panic, a timeout or a broken invariant. The stream of gpsd needs a socket, so it has only a property test,
which also passed 10,000 cases.

## What the first targets missed

- **A panic in the search.** An index file with valid checksums and a cycle after its segment made a search index past its
  list of segments. 480 s of fuzzing missed it, because the queries ended with the segment. I suspected it from the code, and with
  a query that ends later the fuzzer found it in 20,812 executions. Such a file is now built again.
- **A checksum of 16 bits.** I assumed that libFuzzer's tracing of comparisons would solve that of MAVLink. With the check of the payload
  length removed, it found nothing in 638,819 executions. With the checksum appended by the target, it found the panic in 74,283.
  So only the last run of `mavlink` counts. The targets for AIS and the index append their checksums too.

With the check of a tile's base removed, both the seeded test and the fuzzer failed at once.

## Not covered

- The checksums of tiles and summaries are tested after decoding, so the decoders are covered, but the fuzzer rarely gets a changed base accepted.
- The fuzzer cannot forge a handshake, so the contents of a grant reach only the decoder in `messages`.
- Sealed frames, archive segments, the native feed, CSV files and a node's handling of decoded messages have no target.
