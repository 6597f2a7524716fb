# Large and pipelined changes

Marking 50,000 messages as read took 3 s and froze the account, and 200 pipelined commands took a round trip each. [The figures](earlier-runs.md#what-clients-wait-for) come from:

    twinlab bench bulk --rival dovecot        # also --side b, and --messages 1000000 --patience 300s
    twinlab bench pipeline --round-trip 40ms --rival dovecot
    go test ./test/dovecot -run - -bench LargeFolder -benchtime 1x

Dovecot is measured with its link cut. With the link up, its peer had 21,593 of the 50,000 a minute after they were appended.

## One mechanism for both
A change is made in a step, and then waits for both disks. `backend.Ahead` parts the two, so a session can make several changes and then wait for each.
The parts of a large command do that, and so does a **run** of pipelined STOREs or APPENDs ([pipeline.go](../internal/frontend/imap/pipeline.go)).

- A run is read whole before any of it is carried out. So it counts as one command, and what is checked before an APPEND waits for no earlier change.
- To know whether another command has come, the session tries a read that may not wait. Asking the kernel is not enough, as TLS may hold the bytes. With COMPRESS, a run is only what the session's 2 KiB buffer holds.
- STOREs of the same message, conditional ones, and APPENDs that wait for a prompt end a run, since their answers could otherwise differ. They still take a round trip each.
- Silent STOREs took 0.15 s on a link with no delay, against 0.015 for others. Each looked at the flags first, and a look waits for the account's last sync. Those looks now come before any change.

## Where the time went
The first profile of a STORE had 4.3 s of CPU on the leader, and 1.5 s of it in reading the messages' records. Each step of a round read them again, as an account kept only 256.

| change | |
| --- | --- |
| Two parts on their way at once. | 3.7 s to 2.5, on a busy machine. |
| Messages, entries and the log stay in memory until they are agreed. The log is stored in pages. | 1.4 s; the pair's CPU fell from 5.5 s to 3.0. |
| A part's messages are looked up in order, on up to eight cores. | The leader held the account for 0.64 s in place of 1.05. |
| A large commit is sorted first. | No gain: the sort cost what it saved. Taken out again. |
| Larger windows, verdicts or parts; more parts on their way. | 1.1 to 1.3 s for each of six settings, on an idle machine. |

We guessed that the busy machine was slowing us, and then that the sides took turns. Both were wrong. A log of the steps shows the leader at work for 16 ms of each 21, for 1,024 messages, and the follower for 12.
Of the time for which a STORE, MOVE or EXPUNGE holds the account, 46% is Pebble's commit and its batch (with the sort still in), and nothing else is over a tenth. A message costs four keys in a STORE and about eight in a MOVE.
To reach 0.5 s a change would have to be stored as a range, as Dovecot does, and not for each message. That changes facts, verdicts and the index by modseq, and we did not begin it.

## The others' waits
Another session waits for about two and a half rounds, so the size of a part decides that, and it hardly bears on the speed. On an idle machine, with two on their way:

| messages in a part | STORE, s | MOVE, s | longest wait, ms |
| --- | --- | --- | --- |
| 2,048 | 1.08 | 1.70 | 381 |
| 1,024 | 1.18 | 2.07 | 211 |
| 512 | 1.19 | 2.02 | 92 |
| **384** | 1.20 | 2.09 | 72 |
| 256 | 1.33 | 2.30 | 57 |

Small parts would be slow on a long link or a slow disk, so there up to ten are on their way. Two steps also grew with the folder: finding what has changed since a modseq, and pruning vanished UIDs.
Both are now bounded ([survey.go](../internal/core/ledger/survey.go)). At a million messages the longest waits were 109 and 166 ms, at loads of about 30 and 50. We have not run that on an idle machine.

If a link's delay is raised from 0 to 40 ms while it is up, the next large command is three times as slow as on a link that had that delay from the start. We did not trace it.

## Listings
A fifth of a repeated BODYSTRUCTURE was a binary search for each summary, which copied whole entries. Without it, and without a second copy of the entries, that takes two thirds of Dovecot's CPU.
What is left is reading the entries, and cache misses in the summaries' table. The first listing after a restart still costs two to three times Dovecot's CPU, as each summary lies at a random key.
