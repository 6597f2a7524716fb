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

## Deleted mail stays deleted, with no lasting tombstone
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

## What is kept for ever
The fact of a deleted folder and the history of its name, about a hundred bytes together, and 20 bytes for each start of a server.

## A month of deletions
`twinlab bench churn --messages 3300000`, one run, with both sides' data in memory-backed files: 3.3 million small messages, each deleted three days
later, a retry window of 6.9 days, and side b down from day 13 to day 21. No deleted message came back.

| MiB | before the outage | at its end | in the last days |
| --- | --- | --- | --- |
| on disk | 372 | 502 | 381 |
| of which metadata | 114 | 242 | 120 |

Metadata came to 242 bytes for each live message and 108 for each tombstone within its retry window.

## When two promises meet
Taking a replaced disk's changes has a price, which one simulator seed in a million found (83498). A side stores a delivery, its reply is lost, and so is its
disk. The retry lands on the peer, the user deletes it, and after the retry window the tombstone goes. Then the first disk turns up and hands over its copy. To the
peer that is just like mail that only this disk ever had. It can drop both, keep both, or keep tombstones for ever. We keep both: a deleted message that shows again
can be deleted again. The simulator's judge now allows that case, and limit L3 states it.
It would be enough to keep the identities of mail delivered from the break until a retry window after the loss, for as long as that disk may return. That is not built.
