# Flags in pages, and one line for a range

**The problem.** Marking 50,000 messages as read took 1.4 s. Each cost a lookup at a random key, four keys written, a fact and an entry on the link, and the same again on the peer. See [large changes](large-changes.md).

## The design
**Pages lie over the records, and replace none.** A page has 256 UIDs of a folder. Its *strokes* say "these messages' facts have these flags, with this stamp", and its *groups* "these entries have these flags, at this modseq".
The ledger applies them as it reads a record, and takes a UID out of the page when it writes one. So no rule sees a page, no folder is ever converted, and a folder that has had no large STORE has none.
The digest stays the sum over the entries as clients see them, which a 1.2.0 peer and a move between pairs compare. Snapshots and parcels have plain records.

**A range is one line of the log that takes a position for each of its messages.** It has the flags, one stamp, and each message's UID *and identity*. The entries have to be scanned for the digest anyway, so identities cost no lookup.
`Ledger.Log` spells it out as the lines that it stands for. So the outbox, a stand-in, a late disk, a 1.2.0 peer and every rule get single facts, as before.

**It crosses as a range only between two sound sides of protocol 15 that have settled.** The receiver writes a stroke for each message whose entry has that identity, which no unnumbered line names, if the stamp beats every flag of the account.
Any other it looks up by identity, and merges singly. So a range needs no agreement about UIDs, and is never refused.

**`\Deleted` stays behind when the other side moves the message.** A single fact shows that by its stamps of moves. A range has none, so it says how much of the receiver's log its sender has had, and the receiver looks for moves in its later lines. A range that a move or a deletion follows is spelled out ([FP1](bugs/FP1-a-range-that-waited-marked-moved-mail.md)).

**A verdict names groups** in place of entries, once the term has had its first verdict, and only for entries whose records are agreed.

Keywords (which count against the quota), conditional STOREs and the removal of `\Deleted` (which later deletions may count on) stay single facts.

**The outbox has the range without its messages.** After a recovery that has lost a message's record too, its line crosses as a range of one. `\Deleted` then applies only if the message is still in that folder, and has no later move.

| instead | why not |
| --- | --- |
| Pages as the only home of flags, with a digest term for each | Every folder must be converted, and a 1.2.0 peer's digest worked out beside ours. It would save the one scan that is left. |
| A range of UIDs only, on an agreed view | The receiver may have moved a message meanwhile, and then can't tell which was meant. That needs a refusal and a resend. Identities cost 16 bytes each: 0.8 MB for 50,000. |
| Ranges for keywords | A keyword that is off still counts against the quota, and only the message's record says whether it has one. |

## Each change's gain
`twinlab bench bulk`, with every answer checked. Both sides and the lab shared four cores of a machine whose load went from 5 to 64 meanwhile, which slowed one build by up to a half. **Each figure is one run.**

| STORE on 50,000 | s | CPU s |
| --- | --- | --- |
| before | 1.53 | 3.5 |
| ranges and pages, in parts of 384, spelled out for the outbox | 1.09 | 1.9 |
| in parts of 3,840, and the session reads only flags | 1.06 | 1.7 |
| the outbox takes the range whole | 0.18 | 0.35 |
| one scan for making and showing a range | 0.16; 0.18 | 0.32; 0.38 |

For the other commands the seconds were too noisy, so these are the milliseconds of CPU for which the leader held the account, from `perf`.

| | COPY | MOVE | EXPUNGE |
| --- | --- | --- | --- |
| before | 1,301 | 1,795 | 3,265 |
| COPY reads no message that its entry describes | −180 | | |
| a part's bodies are looked up together | | | −590 |
| the outbox's copy of the bin is not read back | | | −190 |
| a commit's writes go to Pebble by kind of key | −40 | −95 | −120 |
| now | 1,014 | 1,653 | 2,263 |

- **The sides took turns.** In a MOVE each was in a step for 45% of the time. The look for a part's new UIDs waited for the folder's latest verdict, and so for all later parts. Now it waits only if those UIDs aren't agreed, and with four parts on their way that was 65% and 58%. COPY stayed near 50%.
- The mail log's header reads (0.4 to 0.9 s of CPU) wait until the parts have ended. That moves the work, and saves none. Summaries are put off too, but the follower's still showed in the profile.

| after all of it, s | STORE | COPY | MOVE | `\Deleted` | EXPUNGE |
| --- | --- | --- | --- | --- | --- |
| before, at a load of 5 | 1.53 | 2.32 | 3.05 | 2.00 | 3.24 |
| on the leader, with `perf` | 0.20 | 2.14 | 2.91 | 0.37 | 3.60 |
| `--side b` | 0.18 | 1.48 | 2.37 | 0.22 | 3.06 |
| `--round-trip 20ms` | 0.24 | 2.23 | 3.06 | 0.28 | 3.02 |
| `--aged` | 0.30 | 1.82 | 3.29 | 0.25 | 3.30 |
| `--apart`, 20,000: before | | 2.13 | 0.90 | 0.89 | 1.28 |
| now | | 2.40 | 0.83 | 0.86 | 1.08 |

### Two parts on their way, or four
Four made the account's other sessions wait nearly twice as long, against a target of 100 ms, and gained no time that shows. So there are two again.
`bulk --mean 2048`, three runs in turn, on four cores of a busy machine. With cores to spare four may be faster; that was not measured.

| | COPY, s | MOVE, s | EXPUNGE, s | longest wait in MOVE, ms | in EXPUNGE |
| --- | --- | --- | --- | --- | --- |
| 1.2.0 | 2.55; 2.67; 2.64 | 3.19; 3.66; 3.20 | 3.64; 4.00; 3.85 | 64; 81; 73 | 158; 147; 161 |
| four | 1.65; 1.69; 1.74 | 2.99; 2.61; 2.71 | 3.33; 2.88; 3.17 | 142; 95; 140 | 258; 185; 241 |
| two | 1.75; 1.61; 2.09 | 2.73; 2.66; 2.87 | 3.00; 2.95; 3.26 | 78; 80; 99 | 96; 122; 176 |

### A single STORE is a little slower
The target was "no worse", and it is **missed**. `flags --duration 4s` on the same cores gave 5,114; 5,118; 5,307 a second with 1.2.0, and 5,091; 4,750; 4,951 with all of 1.3.0's changes: 5% fewer.
One `perf` of each gave 599 and 616 µs of both servers' own code for a STORE. Of the difference, 10 µs are the runtime's allocation and copying, 3.5 the protocol, 3.3 the ring's tickets, 2.3 the ledger, 1.6 the codec and 0.9 the rules.
No function has grown by over 1.6 µs, so there is no one thing to mend, and pages are the smaller part.

## What we guessed wrong
- We took the outbox's copy to be made only when the peer lags. It is always made, and only its sync is put off. Spelling ranges out for it was four fifths of what was left.
- Large parts everywhere held other sessions for 1 s while apart, as a stand-in gets single facts. They are now large only while the pair is in step.
- A range that had a modseq of its own made a rebuild through the log differ from a snapshot. It shares its step's.
- A range that crossed as a proposal was not handed back after a crash. The simulator found both of these within 600 seeds.

## What stands in the way
- **STORE:** the floor is one scan of the entries on each side, for the digest: about 25 ms. The session scans once more, to know what `.SILENT` may hide, and that comes before the first part.
- **While apart nothing is gained,** nor in the catch-up afterwards, as a stand-in and a backlog get single facts. The rules that read a lodgment need each fact's moves.
- **MOVE and EXPUNGE** write seven to ten keys for each message on each side, of which one to five lie at random. Pebble's memtable is a third of the leader's step, and no other part is over a tenth.
  To reach 0.5 s a move or a deletion would have to lie over the records too, and the bin take a body's reference over in place.
