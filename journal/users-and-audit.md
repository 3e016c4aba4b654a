# Named users and the audit log

## The problem

All officers shared one token, no change had an author, and a token could be withdrawn only by a restart. Users had
to be the same on all roots, and a record had to exist exactly if its change did, through failover and restore.

The options were weighed by reasoning; only the kept ones were built.

## Where users and records live

| option | verdict |
|---|---|
| A file on each root | Nothing keeps the copies equal, and no backup holds them. |
| Log entries of their own | A second write path, and a change could be saved without its record. |
| The control state | It is inside the picture, and each path to a client must remove it. One that forgot would leak hashes. |
| A section of the root state (kept) | Only `encode_log_entry` writes it, and `filter_tracks` and serde drop it. The write path of edits needed no change. |

## Reading a long log

| option | verdict |
|---|---|
| Each entry holds its new records, and a query scans | 30 days of 20,000 tracks are 240 GB. |
| The picture holds the whole log | Each checkpoint repeats it, once a minute. |
| An index file beside the archive | Refill, backup, restore, retention and epochs would each have to maintain it. |
| The picture holds the newest 32 KiB and the cycle of the record before them (kept) | The pages are a linked list through the archive. A page costs one decoded picture. |

The price is up to 32 KiB in each checkpoint, and that retention deletes records with their cycles.

Marks, zones and alarms are described by comparing the tables before and after an edit. A description of the request
would have missed the evicted mark, the alarms that a deleted zone acknowledges, and the track that survived a merge.

## Sessions and passwords

| option | verdict |
|---|---|
| Sessions in the replicated state | A login would need a majority, so a station could not change watch during a partition. |
| Sessions in the memory of one root | The console fails over with its token. |
| Signed with a key of the roots (kept) | Any root checks it. A generation in the user ends all sessions, and a short list ends single ones. |

Without a backbone the log crosses the radio, and every radar has the network key. So the same user key is Argon2's
secret input, and a captured radar or a stolen backup allows no guess. `validate` refuses that key on a radar, and one
that equals the network key or a token.

A session expires by saved cycles. One root with a wrong clock then ends none, and a partition logs nobody out.

A cut-off root cannot tell a revoked user from any other. Closing all its streams would blind the station that needs
the partial picture most, so it keeps its last users, and the manual says so.

A stream is closed by dropping its connection. A check inside the body would never run for a client that does not read.

## Exports

`trackmesh export` reads single pictures, as `curl` can. So the command states its selection, and the root also records
the reads themselves. A record for each read would be thousands a second; a record before the first answer would add a
cycle to the first frame of a replay. So the first is recorded afterwards, and the rest as a summary each minute.

`root recover` and `root restore` run when nothing can be saved. Their events wait in files, which the root submits
until it has a confirmation. The leader drops a repetition that is still on its page.

## Roots with a full or empty disk

A test from outside found three gaps.

| gap | rejected | fix |
|---|---|---|
| A root on an empty disk took a revoked token file, as did one on an old disk while it caught up | | With a user key, a token file waits for the users like any credential |
| Without a user key, a root that could not save served a revoked token file | Refusing it there: 0.1.0 serves token files on a full or empty disk, and must go on. Sending the revocations in the replicas' status: a lone empty root still cannot know them | Revoking a token file needs the user key. So an account is either irrevocable, or checked against present users |
| With no majority and a full disk, an export had no record | Deleting a reserve to make room: the archive's writer can take the space first | 64 spare files of 4 KiB, which an event overwrites in place. After those the export is refused, and logins and reads wait in memory |

A file system that copies on write needs new blocks for that too, so there the export is refused at once.
`/v1/status` and `/metrics` must show an operator why the root has no users, so they stay open to such an account, without the lists of nodes in the status.

## Monitoring

The series of the radars come from the saved picture, so every root has them and a failover leaves no gap. A root
omits them unless its picture is global and live: its frozen age of 0 would hide a silent radar from `min by (radar)`.

## Measurements

One run of the dev profile on a busy host: three roots, two radars without tracks, and 36 writers of 12 users on four
zones. The leader was killed three times, paused three times, and three times killed with the loss of its disk.

| what | result |
|---|---|
| changes answered 200 | 1,886, each recorded once, with its author and the cycle of its answer |
| changes answered 429, 503 or not at all | 526, none recorded |
| old values | each equals the preceding new value; the three roots return the same log |
| reading the 1,921 records | 0.04 to 0.08 s |
| revoking a user with 3,000 streams on three roots, beside 40 clients that guess passwords | saved in 0.73 s, all closed 1.4 s after the request |
| a login | 70 ms, and 0.53 s beside those 40 clients |

Prometheus 2.42 scraped that run with the shipped files, over HTTP. It named the killed radar, the one never started and
the one without a feed, and evaluated every query of the dashboard. No Grafana was available to draw it.

`tools/check_monitoring.py` repeats that with a killed leader, a killed radar, a misaligned one and stopped feeds: all 19 panels have
data and the labels of their legends. The dashboard also type-checks against `@grafana/schema` 13.2, after the required `overrides` were added. It has still not been drawn.

Not measured: a page of the log at 20,000 tracks, and the track age with many users. `audit --to` walks from the newest
page; a lookup in the timeline would let it start at that time.

## Wrong guesses

- All changes of users first shared one limit of 16 requests, so a user could hold off their own revocation with slow
  requests for their own tokens. They now have two.
- A page that linked to itself made `trackmesh audit` loop forever. A deliberately broken build showed that.
