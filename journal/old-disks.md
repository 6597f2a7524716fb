# Old disks and tombstones

## The problem
A server may come back with an empty disk, or last week's. It may have shown numbers that nobody remembers. Its disk may hold mail that
the peer never got, next to mail that was deleted so long ago that the tombstones are gone. These choices were reasoned, and then tested in
the simulator and by `twinlab chaos`.

## A rebuild is not a protocol
The first plan had its own phases and messages, and had to say who issues the verdict when the lost side is home. It went away when we saw
that the sound side can do the whole promotion *by itself*: withdraw what isn't agreed, jump, restamp, log every fact again, and mark its
view as served. The stale side hands over its log and empties the account. An ordinary join does the rest, and is already resumable,
chunked and pulled forward by clients. It costs a rewrite of every entry on the sound side, where a floor under modseqs would have cost nothing.

Two traps, found on paper:
- To make the join carry everything we first zeroed the agreed mark. A second rebuild before the first had finished would then have
  renumbered the whole folder. Only the modseq is zeroed.
- An account with no records on either side may still have been served by the lost disk. So it jumps too, when first touched, once for each
  rebuild that there has ever been.

A third was found by chaos (seeds 60438 and 70124). A number that the old disk showed as gone must never return, so the sound side withdrew it as soon as it had that disk's report.
But the report comes before the hand-over. In between, the sound side still took the message for alive, and if it served alone it gave it a new UID. Sending the report last
would have changed the protocol. Now the report only marks the message in the log, which outlives the link, and the resupply withdraws the number if the message is still there.
The simulator doesn't guard that, as its judge lets a lost disk renumber anything. A stricter one that we tried didn't reach the case either. It did show that the last verdict before a loss can be renumbered
though clients saw it, if home never got the acknowledgement, or crashed before that was on disk. Home then can't know that it was agreed.

## Deleted mail stays deleted, though its tombstone goes
Changes travel in order and carry the message as it is *now*. Once the peer has confirmed a deletion it can never again speak of the message as
alive, so the tombstone goes with the log line, a round after the deletion. Only an old disk breaks that order, by offering its log again. So
each side remembers, for each account, the position of the peer's last change, and ignores anything at or before it.

A delivery's identity stays for the retry window. That is counted in seconds that the server has run, not by the time of day, so a clock that
jumps can't shorten it.

One position was not enough, and lost mail. Trying the runbook, we started a side on an empty folder, let it be rebuilt, and then put its own
disk back, with ten acknowledged messages that the peer had never seen. They dated from an earlier epoch than the stand-in's changes, so the peer
ignored them, and the disk was wiped. We had thought of that case and filed it under "lost with the disk", but the disk wasn't lost. The simulator
excused it for the same reason. A side now keeps a position for each of the last eight epochs that changed the account.

## Finding out
- A side that is rebuilt takes its lost epochs into its history. Otherwise a peer restored later from a backup would find them missing, both
  would count as old, and every UIDVALIDITY would change.
- A *missing* witness could have meant "old". But then two machines that keep it on a disk that is cleared at boot would lose every
  UIDVALIDITY in one power cut. It means "unsure": the server waits for its peer to vouch for it, or for `twinbox resume`.
- A server that has never met its peer can't tell a new pair from a lost disk and witness, so it answers no IMAP until they have met once.
- An override took its new UIDVALIDITYs from the time of day. Those were lower than the old ones if the pair had been formed while a clock was far ahead (seed 91377699); an import can do the same.
  The pair's first UIDVALIDITY would have been enough for that seed, but not for an import. So both witnesses now keep the highest of any account, and an override, or a meeting of two old disks, starts above that.
  The price: after one, an import's very high UIDVALIDITY lifts all of the pair's. A side with no disk, witness, directory or peer has nothing but its clock, and that is in L4.

## What is kept for ever
The fact of a deleted folder and the history of its name, about a hundred bytes together, and 20 bytes for each start of a server. After a lost disk,
[some tombstones](#when-two-promises-meet) too.

## A month of deletions
`twinlab bench churn --messages 3300000`, one run, with both sides' data in memory-backed files: 3.3 million small messages, each deleted three days
later, a retry window of 6.9 days, and side b down from day 13 to day 21. No deleted message came back.

| MiB | before the outage | at its end | in the last days |
| --- | --- | --- | --- |
| on disk | 372 | 502 | 381 |
| of which metadata | 114 | 242 | 120 |

Metadata came to 242 bytes for each live message and 108 for each tombstone within its retry window.

Once [some tombstones had to last](#when-two-promises-meet), we ran it again (3754e30, `--rate 8000`). Metadata was 129, 271 and 115 MiB, at 242 and 100 bytes.
The disk held 421, 566 and 445 MiB more than when empty. No deleted message came back. An earlier try [failed on a starved machine](sweep.md#what-is-left).

## When two promises meet
Taking a replaced disk's changes has a price, which one simulator seed in a million found (83498). A side stores a delivery, its reply is lost, and so is its
disk. The retry lands on the peer, the user deletes it, and after the retry window the tombstone goes. Then the first disk turns up and hands over its copy. To the
peer that is just like mail that only this disk ever had.

At first we called that a limit, and let the simulator's judge excuse it. That was wrong: the promise is that deleted mail never returns. The judge had an older
excuse of the same kind, too. A retry that finds an empty disk is new mail there, and the peer's tombstone could expire before the two met. Both excuses are gone.

Only the tombstone tells the two kinds of mail apart, so the question is which to keep.

| option | |
| --- | --- |
| Refuse a replaced disk's deliveries, or those older than the window. | Loses acknowledged mail. |
| Keep every tombstone. | Metadata never levels off. |
| Keep those first seen between the break and a window after the loss, as spans of the server's age. | The fewest. But ages are each disk's own, so a span means nothing after the next rebuild, or a move. And it must start a window *before* the break, as a stand-in takes retries of mail that had crossed. |
| **Mark the message itself as lasting.** | Chosen. The mark is one bit of the fact, so it reaches the peer, outlives a second rebuild, and goes along with a move. |

There are three rules, in `internal/core/merge/pinned.go`:
- A rebuild marks every delivery in the account, alive or deleted. It rewrites each of them anyway. Most are too old to need it, but to tell which we would have to know when the break began.
- For a retry window after the meeting that found the loss, new deliveries are marked. An account that moves meanwhile takes the rest of that time with it.
- Nothing expires until the sides are linked and have caught up, because until then a loss may be unknown. That holds back at most one window's tombstones; those of the outage waited already.

A pair that has never lost a disk marks nothing, and a delivery costs it one more comparison. Each loss leaves, at most, a tombstone for each delivery held at the time and
for one window's more. Each takes the place of a larger record when its message is deleted, and then metadata is level again. We have not run the month of deletions with a lost disk.
The marks are never dropped, as nothing says that a disk or its backups are gone for good. So they add up over losses, and lengthen the list of deleted mail that a move sends.
