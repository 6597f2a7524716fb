# IMAP sessions

## The problem
A session must show one steady numbering while both sides, other sessions and promotion change its folder, at a cost that follows
what changed. The one Go server library has no CONDSTORE or QRESYNC and can't be extended, so the command layer is ours.

## Decisions
**A session holds a bitmap of UIDs and a modseq, and nothing for each message.** Rank and select give sequence numbers; the folder's
changes since the modseq give everything else. There is no queue of updates for each session, so a client that stops reading costs
nobody anything, and a slow idler hears of several deliveries at once. No alternative was built. The price: of a message that was
expunged elsewhere, only the UID is left to answer with.

**`.SILENT` reads the flags before it stores.** Without flags in the session, it can't otherwise tell its own change from another
session's in the same round. With that comparison taken out, `TestACrowdStaysInStep` fails in five runs of five.

**Commands name messages before they hear of changes**, so one that crosses a promotion still finds them. That was not enough for a
pipeline: the first command's response would tell of the promotion, and the next one's UIDs would be dead. So expunges that may wait do
wait while more input is queued. A client that sends UID COPY, ignores the expunge in the response, and then sends UID STORE, still misses.

**Reading commands look ahead.** `UID FETCH n:*` and SEARCH first announce new mail, which costs one more pass of the read barrier. They
don't while an expunge is waiting, or a promoted message would be found under both its numbers.

**A refused command is answered first and skipped afterwards**, literals included. An endless line gets its BAD at once, and the bytes of
a refused message are never run as commands.

## Figures
Real processes on loopback, on a 32-core machine that was busy with other work (load 30 to 80). Single runs, unless there is a range.

| | |
| --- | --- |
| 100,352 messages: SELECT; with QRESYNC after two changes | 2.3 ms; 2.5 ms |
| the same: STATUS; FETCH CHANGEDSINCE | 0.16 ms; 0.2 ms |
| the same: every message's flags; every envelope | 0.18 s; 1.7 s |
| the same: flagging all; expunging all | 5.8 s; 6.3 s |
| each further TLS session in IDLE, from 3,000 to 9,000 | 30-36 KB resident |
| APPEND and FETCH of a 186 MiB message | peak memory rose by 3 MiB |
| 200 idlers, 100 deliveries a second for 2 s, from sending to hearing (three runs) | median 8-12 ms, p99 22-206 ms |
| fuzzing the parser, 7.5 million inputs | no failure |

The idlers' figure comes from `go test -v -run Idlers ./test/clients`.

## What is still wrong
A client whose modseq is older than the folder's horizon must be told of every absent UID. The lanes leave every other number unused,
so that list is as long as the folder, where a server without gaps would send a few ranges. A promotion used to move the horizon,
so that each QRESYNC client paid this once after one; [numbering.md](numbering.md) says why it no longer does. A lost disk still moves it.
