# Moving accounts between pairs

## The problem
A move must keep every number, never leave two owners, survive a crash of anybody, and hold deliveries up for under 2 s.

## What travels
We considered copying an account's raw records to both new servers. They hold log positions, births and stamps that mean something
only to the old pair's disks, and the import from IMAP would have needed a second mechanism. So an account travels as its **views**
(`merge.Parcel`). The new pair's home records the facts that would have led to them, puts the numbers in its own view, and the next
ordinary verdict takes both to its peer. A pass sends what lies above the copy's modseqs, so passes get short.

Two things did not fit the existing rules:
- A name's highest UIDVALIDITY merged by maximum, and an arriving one is usually lower than the pair's default. A name now has an
  arrival stamp, which wins first.
- Deletions are final, so they can't free the old copy of an account that may come back. `Vacate` is a change of its own.

## Slices
One parcel cost the new pair about 5 KB of memory for each message (FL9). These ways to cut it were weighed by reading:

| way | why not |
| --- | --- |
| Refuse what doesn't fit | The pair could never be drained. |
| A folder at a time | Most large accounts are one large folder. |
| By UID | The copy's verdicts send what lies above a modseq, so its peer would never get the older entries of a later slice. |
| By modseq, each from a fresh snapshot | A message that moves between two slices is in no folder of the copy, or in two. Deletions are final, and the copy would number the rest by itself. |
| By modseq, all from one snapshot | Chosen. Each slice is a sound view with its own digest, so `Mirror` is as it was. |

Entries of one modseq stay together, so a slice is at least as large as the largest step that the old pair once took. A copy that lacks the last slice has a seal of its own, and the next attempt empties it.
Bodies are pinned slice by slice. One that is purged and collected before its turn makes the pass begin again.

## Who drives
With the command as the driver, two commands can race, and a killed one leaves an account frozen. So the command only writes the
directory's record, and the old pair's home side works from that. Any of the four servers ends a freeze that has lasted 3 s.
If the directory goes away in the freeze, the account waits: nobody can know whether the owner was changed.

A deferred delivery waits for the MTA's next try, which is minutes. So one that meets the freeze is held, and then forwarded with its identity.
At first it went to the home side. The record caught that: the new pair was apart, and side b lacked mail that a side b had acknowledged.

## Figures
`twinbox up --pairs 2` on a shared machine with a load of about 60 on 32 cores. One account had 100,000 messages of 4 KiB, and got
about 45 deliveries a second, as did a bystander on each pair. Each row is one move out and one back.

| packing | move | freeze | longest delivery | a bystander's |
| --- | --- | --- | --- | --- |
| under the account's lock (e8333ad) | 22.5 and 22.1 s | 172 and 136 ms | 788 and 628 ms | 56 ms |
| from a snapshot, without decoding live messages (kept) | 24.9 and 21.6 s | 82 and 40 ms | 86 and 32 ms | 75 ms |

The freeze was not the longest wait, as we had assumed: the first pass was. The freeze still grows with the account, since finding
the deleted deliveries scans all its messages. An index would cost a write for every deletion, so there is none; by these figures
the 1.5 s would run out at about two million messages, which we have not tried.

The old pair's bodies had shrunk from 333 to 12 MiB 15 s after the move. Draining 1,003 nearly empty accounts took 37.5 s, mostly
the second for which each forwards; their freezes had a median of 38 ms and a maximum of 190 ms.

## How we know
A third of the simulator's seeds end by taking each account out and back, first as it was earlier in the run and then as a
difference, with crashes between: 23,334 moves in 40,000 seeds, and no failure. `test/moves` kills each server in each phase under
load. With the freeze taken out it reports lost mail, and with forwarding taken out a deferral.

## Guessed wrong
*An account has a quiet moment now and then.* Each pass waited for two at which no round was under way, on the pair that was still taking mail. With one sender
on starved cores that took up to 5 s, so passes didn't shrink, and `TestDeliveriesFollowAMovingAccount` failed three runs of four (under the race detector, four copies
and four busy loops on two cores). With changes that come faster than rounds it takes for ever, on any machine. A pass now packs whatever is numbered, and only the freeze waits
for quiet, which it makes itself. Eight runs of eight then passed.

*The directory's record is enough to say which copy may go.* An etcd that is restored from a snapshot taken during a move would have
copied the emptied account over the real one. An emptied account is now marked as such, and then neither copied nor trusted as the owner.
