# Retirement, and wiping on a receipt

**The problem.** New hardware looked to a pair like a lost machine. The new one has no witness, so nothing said that the old one had shown no UIDs of its own: they jumped by 65,536 at the least, and what the peer had shown meanwhile was renumbered.
Copying the disk and the witness avoids that, but a review of 43dbbf6a booted both copies, and 103 reads gave a wrong message. It also wiped a replaced machine once the pair said "safe", and lost 173 messages.

## What was chosen
The old machine gives up its identity, and no other takes it. It stores `Retired` only while its witness is clear, and is `Replaced` from then on. It says so at the visit that any replaced machine makes. The peer stores `PeerRetired`, and the next meeting uses that up.
So there is one new bit on each disk and one in the witness, and no new kind of message but the question whether the peer can go on alone.

| a crash | leaves |
| --- | --- |
| before the mark | A side in service. Nothing was stored. |
| between the mark and the visit | A retired side, which visits after its start. |
| of the old machine for good, before the visit | A jump, as after any loss. |
| of the peer, after the visit | Its note. |

The peer takes the word only from its present machine, by the last position that it has heard, and only if it has itself all that the visitor knows it to have had. The first shuts out a snapshot of the old machine, and the second one of the peer.
The word excuses only a newcomer that has shown nothing: an empty folder, a seed, or a restored backup. An admitted spare still costs a jump.

**Limits, the registrar and the stand-ins needed no rule.** A harmless loss passes no limit, so there is no ceiling to jump to and nothing to fence. The survivor keeps to its limits as in any outage. The old machine's streams hold only what the peer has.
But a declaration would still have jumped, and `replace-peer` makes one, so it does nothing beside a retired peer. And a dead disk's folder of streams can be read only over a link, so that side may retire only if its witness has no answer of its own.

## What was weighed
- **Moving the witness by hand** gave no jump in the review. But a copy in place of a move makes twins, and nothing can check that.
- **Telling the peer on the link, before the mark,** saves up to a second. A crash in between would leave a side in service whose peer has written it off.
- **A state of `Service` for the draining.** A side that is not in service issues no verdicts, so the peer's clients would have waited for every account that it leads. The draining is one bit in memory, which turns away only this side's own clients.
- **Spending the word once a successor is seen,** so that a peer which is rolled back can't be told again. The second test above already refuses that.
- **Keeping `PeerRetired` only in memory** would cover a snapshot of the peer from the minutes between the two machines. But a restart in those minutes is far likelier, and a registrar gives such a snapshot away.
- **Dropping `reinstate`,** as wiping and seeding does its work. It stays: if the peer dies before the successor has linked, the retired disk is the pair's only whole one, and this is the way back to it. 1.2.0's manual has it too.

## The receipt
`handed_over` was asked for every minute, and stayed true when a visit failed. It is now asked for every five leases, and any visit that doesn't end in a yes voids it. `may_wipe` is that, on a machine which can vouch for itself:
not with lost records, an empty or older data folder, a missing volume, an earlier disk's stream beside the witness, account commands that no peer has heard of, or [mail that it could not read](bugs/MW2-may-wipe-with-unread-mail.md). Nor beside a pair that has [gone back to a snapshot](bugs/MW1-may-wipe-beside-a-snapshot.md).

A replaced machine's deletions skip quarantine only if the pair's record names it as former, it is not known to be a copy, and deleted mail is kept. A lone pair can't tell it from a clone in a drill, and has a person at hand, so nothing changes there.

## Numbers
Three processes on four busy cores, a round trip of 20 ms, a lease of 4 s, and about 100 deliveries a second with reads, flags and deletions (`TestAPairChangesItsHardwareUnderLoad`).

| | |
| --- | --- |
| `twinbox retire` | 2.4 to 4.3 s, of which 2 are for balancers to hear that it is not ready, and up to 2 for the next visit |
| From the new machine's start to two copies | 0.8 to 1.0 s |
| Lost, renumbered, or refused on the side that stays | 0 |

The simulator plays retirements with crashes of either side, tight limits, a registrar and stand-ins, and notices each of eight rules being taken out.

Of 4,000 seeds of that world, one failed: 1068, with `tombstones were not pruned`. No mail or number was wrong, and the fault was the simulator's. A move between pairs drops the flag of a delivery that is past the retry window, and keeps its pin, so the judge took its tombstone for a leftover. It now remembers such pins (`movedPins`).
We first suspected the move's first pass, which was an empty state. Taking none from a vacated account changed nothing.

## Wrong guesses
- That the visitor's witness always has the last position that the peer has heard. It is synced once a second, so after a power cut only the disk has, and the word was never taken. Either now counts.
- That a declaration's jump would show in the simulator. Its act looked at the folders only after the declaration, and that mutation survived.
