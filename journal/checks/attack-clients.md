# An attack on the fixes for what clients are told

By somebody who wrote none of them: U10 N6 U1 P1 U4 I2 I4 I5 R5 P2 M4 U2 U5 U3 X8 F4 M6 S9 P3 K11.

## What broke, and is fixed
- **I2.** A crash left unsent mail `\Seen`, and a FETCH that was cut off took back another client's acknowledged STORE. The flag is now stored after sending.
- **U4.** `UID MOVE 3:4`, where 3 had been withdrawn, said OK and moved only 4.
- **N6.** A message that had been copied and expunged 64 times in an outage could not be copied again.

## What held
- The order of copies and deletions, in 40,000 random histories that were cut at every line. 1,000 of them are a test.
- Handoffs of a COPY that the peer files in a broken catch-up, while the copies are moved, flagged or deleted on either side.
- K11 with the peer's word held up for longer than the tombstone lingers: the link ends first.
- The comparison with Dovecot, before and after.
- Only read, and their tests repeated: the other ids, and recovery. That forgets a copy's originals, but such a disk serves nobody until its log has crossed, or its peer has been given up.

**Not safe between releases:** 101206c doesn't know the handoff of a COPY, and would file it as a second message. This was read, not run. Such a peer is now sent none: see [N6](../bugs/N6-copies-of-copies.md).

## The tests and checkers that the fixes changed
| what | verdict |
| --- | --- |
| the judge's rights | **Looser**: any name that was created twice excused every missing grant. Now only a real merge into that folder does, if the grant came before it or crossed it. It has a test, and 60,000 fresh seeds pass. |
| the log lines that the simulator passes over | Slightly wider than needed. Now only after the command has made a copy. |
| M4's rule, in both checkers | Stricter: a removal of `\Deleted` must count. Its mutation was dropped, and `facts-deleted-flag.txt` fails in its place. |
| `TestLargeChangesAreMadeInParts` | As strict: it counts the same parts, through their new call. |
| U2's set-up | As strict: it forces the order that the story needs, and still demands that it came about. |
| `TestTheSecondCopyShrinks...` | As strict: it measures afresh if a file has gone, and skips none. |
| `TestAUIDThatOnlyThePeerWithdrew...` | As strict for IMAP, and its mutation still fails it. POP3's deletion now reaches hidden mail on purpose (P1). |
| `TestARetryOfHiddenMailCostsNoSecondRenumbering` | Marked as expected to fail, as was decided. Its check is unchanged. |
| Roundcube and moves (4e76d02) | As strict. They only wait for conditions, and Roundcube's asserts one thing more. A strike counts as a start only after the last move has ended. |
| `directorytest.Restart` | As strict: it retries only "address in use", for 10 s, and then fails. |

## Tests that this attack changed
- Both `condstore.txt`: the same flag, UID and modseq are demanded, in a response after the body's.
- `TestAVeryLongChain...` reads each copy for the peer, since only those count towards the limit now.
- `TestMailThatACrash...` is no longer expected to fail, and also demands the first message, and CONDSTORE.

## A second look
Read, with their packages' tests run again; no new tests. Nothing was found in I2's marking after sending, U4's ranges, N6's count of a chain, or N1's glossary.
- Both `condstore.txt` are as strict: they demand the same flag, UID and modseq, and now that the body's response has no flag.
- `Disk.PeerCovers` holds for an upgrade. It doesn't recall a handoff that is already in the log, so a peer that goes back to 101206c before that has crossed would file the copy twice. This was read, not run.
