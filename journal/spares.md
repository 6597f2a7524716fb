# Spares: who may take a side's place

## The problem
Whatever had the pair's key and reached an unlinked side became its peer. The review of 50b7ed17 ran six restore drills, and each deleted production
mail, bounced it, or dismissed a real side ([J31](bugs/J31-a-restore-drill-deleted-mail.md)). A restored disk hands over its log, deletions and all. That is right
for a side's own backup, and wrong for a copy that somebody has played with.

## The options
| | gain | cost |
| --- | --- | --- |
| Pairings, in which any unlinked host takes a new machine | Cures J18 and J27. | In its model the spare still dismissed production. Not built. |
| Link only with the known machine, until `declare-gone` | A dozen lines. | Every new machine needs a command: 19 of 408 tests in `node` met the refusal. A clone with the witness gets in, and so does any spare after `declare-gone`. |
| A timer before a newcomer may link | No command. | A longer cut repeats the failure. Not built. |
| **Refuse what has been used, or has knocked** | A new disk or machine refills by itself. All six drills are harmless. | A side that served clients after a rollback or a `resume` needs `admit`, and keeps only its mail. 2 tests in `node` needed the command, and 12 in `cmd/twinbox` in which a new machine adds an account. |

## How "used" is known
- **Clients.** The first call that is served with no link puts the disk's position in its record. A meeting, a restore or a new witness clears that. A rollback can't, as
  the machine doesn't know of it. So the peer remembers the last eight positions that were brought to it: a snapshot that was taken in an outage has one of those.
  A use that has been cleared still counts if it was on a copy ([J34](bugs/J34-a-clone-forgot-its-use.md)).
- **Account commands** leave a file beside the witness, as they need no server and outlast the data folder. They don't count on the peer's own machine, or a password
  that was changed during a repair would keep the new disk from refilling. A clone's witness gives it away, as it ends before what the peer has heard.
- **A link with another spare** counts too. The rule as first worded missed that: two spares that follow "both disks are lost" may never serve a client, and still call the real b replaced.
- **A knock** counts once the peer has answered a heartbeat that was sent after it. Until then the visitor may be that peer, restarted. It is remembered by the visitor's
  start, and not only by its machine number, which a clone shares with the real side.

## The hand-over
Leaving out deletions is not enough. A move to Trash, a `\Deleted` flag, a folder's removal and a Sieve script each destroy mail later. So the host takes only messages
that it has never had. Nor is it enough to filter the log: an old disk retells all its folders, names and scripts at its rebuild. Three ways to stop that were weighed:

- Wipe the spare. That loses its views, from which the pair learns of UIDs that were used twice, and leaves one copy of everything until the rebuild ends.
- Reset its stamps to zero, so that the pair's facts win. A folder that was never renamed has stamp zero too, and the tie goes by name.
- **Overwrite its facts with the host's,** at a round trip for each account that has changes. Chosen.

One fact does cross: the highest UIDVALIDITY that a name has had, as it must not go down for a client of the spare. The simulator's drill hid from the judge that the spare
had raised one, and so failed on 4 of 2,000 seeds (6202, 6267, 18279, 22270). It now allows a new UIDVALIDITY in just those accounts.
Of 10,000 seeds, a thirteenth of them with a drill, 762 lose mail without the refusal, and 737 if the spare keeps its own log and facts.

The spare changes nothing until the host has said that the mail is safe, so a hand-over that breaks off begins again. An admission is kept in memory, for one run of
one machine, so none lies in wait.

## Who obeys whom
A spare pair and a real pair that has recovered from a double loss have the same history. So of two unlinked machines that each take the other for a spare, neither gives way,
and both say so in status. A linked side stops a visitor, unless that knows it as replaced. It has the visitor stand by, and doesn't retire it, as the real peer undoes that by linking.
This made the dates of gaps and meetings dead (`Affirmed`, `hasTheLaterGap`, `succeededPeerOf`), and no clock decides who serves any more.

A refused process is passed over at the TLS handshake, so it can't win the race for the link. Its goodbye is not heard either, as that would end the lease of the real peer.

## A snapshot, or the original of a clone
A visitor may know of a later state of the host's side. Either the host was rolled back, and must give way, or the visitor has met a clone, and must be refused. The first rule asked whether the visitor was
the peer that the host remembered, by its disk or its machine. It was mended for J39, E22 and V11, each mend tilting it to the other side, and [E23](bugs/E23-a-snapshot-refuses-its-peer.md) showed that it can't be right: a real peer may have neither.

| option | verdict |
| --- | --- |
| Let a resumed peer on its present machine count | Cures three of E23's five seeds. Kept, as it only takes a case out. |
| Have an admitted machine keep what it knew of the host | The snapshot still serves until then, and an admitted drill would make production old. Not built. |
| A host that has restarted stops serving for any such visitor | Covers every rollback, but any two spares could stop production. Not built. |
| **Ask about the host's own machine** | Chosen. |

A witness lists its machine's runs and how far each got, on whatever disk. It was in every hello already, and the peer now keeps the list (`PeerRuns`), beyond the 16 that a witness holds. A snapshot's runs, up to that of its last link,
are all in that list, and none went further than it says. A clone's original has gone further at its next sync, or has linked in a run that the clone never had. Gaps, rebuilds and `resume` don't touch that, and an idle pair needs no exception, so `metCopyOf` is gone.

Random histories of lost, copied and restored disks and witnesses, and of meetings that only one side stores, now hold the rule from both ends (`histories_test.go`). It passes 200,000 of each kind.

| failures, of the valid histories among 10,000 | before | after |
| --- | --- | --- |
| A snapshot of the side's present machine gives way | 1,631 of 8,457 | 0 |
| Any other snapshot can be overruled on the real side | 1,004 of 8,303 | 0 |
| A used spare gets no link | 7 of 8,138 ([E25](bugs/E25-a-run-that-never-ended.md)) | 0 |

The simulator then played these seeds, and none failed. The first two runs were stopped when the rule changed.

| rule | seeds |
| --- | --- |
| The first fix of E23 | 21,204 from 700000001, which had been played before it |
| With half meetings, E25 and V12 | 17,527 fresh ones from 910000001 |
| 3077a738, with [E26](bugs/E26-a-drill-outlasted-a-lost-disk.md) and the disk's named states | 50,000 fresh ones from 920000001 |

Naming the states left every count of seeds 1 to 1,500 as it was. J31's six drills pass on real processes, and so does a seventh, whose spare b has a copy of the witness. No history has a snapshot of a machine's memory.

**What no rule can tell.** Let a pair move on to two new machines from a backup, and then boot a snapshot of the old b. Now let a drill restore the same backup to two spares, while the real b restarts and its peer is away.
The two machines that meet have the same bytes in both stories, and b must give way in the first and not in the second. The same holds for a later snapshot after an earlier one, which is an original after its clone.
There each now refuses the other (`disputes`), and the operator decides. A snapshot also goes on serving if the pair has gone back to a machine that it knows as replaced (J26).

## Wrong guesses
- **That a recovery from damaged metadata should keep the record of use.** A recovered disk can be a few syncs behind, so it looked like a used clone. Seven tests failed.
- **That "knows of a later disk of my side" means "was linked elsewhere".** It is also true of the real peer of a snapshot. Both ends of the meeting must be unknown.
- **That a machine which I don't refuse may be obeyed.** An unused snapshot of b, from before a's machine was replaced, then stopped the real a. Found by reading; `TestASnapshotStopsNoSideThatHasGoneOn`.
- **That only a sound peer can show a side to be a snapshot.** One that had lost its witness was refused by the snapshot, and stood by. The simulator found it (seed 6391).
- **That dropping a spare's account commands is harmless.** It had added an erased name and taken mail for it. The pair took that mail for the old owner's, and erased it.
  Q6's tests caught it. The spare now first says which keys it has used.
- **That a disk which lacks nothing is the present one.** On an idle pair every copy lacks nothing. So one that has been used under another machine number is refused,
  at the price of an `admit` for a side that lost its witness, was resumed, and served.
- **That both sides store a meeting, or neither.** A new machine that alone had stored one served its clients, and was then refused ([J38](bugs/J38-half-a-meeting-made-a-spare.md)).
- **That whoever knows a later start of my side is my peer.** It may have met my clone ([J39](bugs/J39-a-spare-filled-from-a-clone.md)).
- **That a snapshot's peer always knows of a position that the snapshot lacks.** If only the peer stores their meeting, it has forgotten that, and knows only of a later birth. The first fix of E23 missed this. The simulator found it, and the histories then did in one of twenty.

## What is left
- An unused spare that first reaches b while a is away is a new machine, for all that b can tell. The real a then needs `reinstate`. That holds even if only the spare has stored their meeting, and what is deleted on it afterwards counts.
- A clone with the witness is the present disk if the peer has heard of no sync since it was made. An idle pair makes one each minute ([J33](bugs/J33-a-clone-of-an-idle-side.md)).
- A used clone of a stopped side that has lost its witness passes for a backup, once the original's machine has been replaced ([E40](bugs/E40-a-clone-of-a-stopped-side.md)).
- Of two unlinked machines that refuse each other, both take deliveries. A rule that deferred the spare's would defer production's when an old machine boots after a double loss. `admit` gets that mail back.
- A side that isn't sound, or speaks protocol 12, links as before.
- A replaced machine that is booted out of reach still hands over its deletions later. It can't be told from one that was cut off with real users.

The runbook's drill uses a key of its own, which closes all of these.
