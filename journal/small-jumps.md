# Small jumps

**The problem.** After a lost disk every folder's UIDs jumped by 17 to 38 million ([How far to jump](how-far-to-jump.md)). RFC 9051 allows that, but clients do work for each number in a gap.
In an independent test Horde's library ran out of memory at every sync above a gap of two to four million, and a client that walks UIDs needed 33,567 commands to find the next message.

The jump was wide because the survivor can't know how far the lost side had gone. So now it knows: **no side shows a UIDNEXT above a limit that its peer, or a registrar, has stored.**

| a folder's gap after a loss that somebody vouches for | with a registrar | without |
| --- | --- | --- |
| a quiet one | 65,536 | 524,288 |
| one that has taken 50 messages a second for twelve hours | 8.6 million | the same |

## The price
Without a third party, the survivor's disk is the same whether or not its cut-off peer has numbered 200,000 messages. At its limit that peer must do one of three things.

| option | verdict |
| --- | --- |
| Stop showing new mail. | No. A side must serve alone. |
| Go on. | No. A loss would then reuse UIDs. |
| Retire the lost side's lane. | No. Clients would still miss mail below a UIDNEXT that they have seen. |
| **Take a new UIDVALIDITY.** | Taken, once in an outage. A registrar or a copy-only link spares it that. |

## The rules
A folder's **allowance** is twice the messages that it has numbered lately, between the pair's least and 8,388,608. Its **limit** is that far beyond its agreed UIDNEXT, and its **ceiling** twice as far.

| rule | where |
| --- | --- |
| The limit is checked when a folder is shown, as mail is numbered only then. A view that the peer can't have has none until it is sent. | `merge/limit.go` |
| Each verdict moves it on. When verdicts lag, a **raise** does, ahead of the backlog. A linked side waits for that. One that is apart waits a second for a copy-only link or the registrar. | `protocol/raise.go` |
| `declare-gone` goes to the limit, and may show up to the ceiling. A rebuild goes to the ceiling, which covers a declarer that is lost in turn. | `merge/leap.go` |
| The jump is small only if the registrar vouches for the survivor or, without one, the lost side's witness or the operator does. | `protocol/limits.go` |
| The survivor first fences its peer at the registrar, and reads the raises. A silent or emptied one makes the jump wide. One with a later term proves the survivor old. | `protocol/registrar.go` |
| A side **obeys** limits from its first meeting with this release, and **relies** on its peer's once they have caught up. Meeting 1.2.0 ends both, on disk. | `protocol/limits.go` |
| A start without the peer skips a quarter to a half of the allowance, however often it happens. `resume` takes new UIDVALIDITYs even on a whole disk. | `merge/leap.go` |

A model of the first five, with no lanes or rollbacks, held in 112 million states. It also showed that a survivor can't vouch for itself by having run without a break: a replaced machine that was only cut off has done that too.

## Where this differs from the prototype, and why
| the prototype, or its plan | now | why |
| --- | --- | --- |
| Each view that is sent carries its bounds. | Both sides work out a quiet folder's from its UIDNEXT. | Bounds only rise, so a folder would have kept its wide ceiling after the pair got a registrar. Records of earlier releases, and accounts with none, need no rule of their own. |
| Guess before a look whether it may pass the limit, from the length of the log. | Run the look, and throw it away if it did. | The guess has to be high. One folder's backlog would have held up, and raised, every other large folder. A look could already run twice. |
| Halve the count each week. | Take off 3/32 each day. | An outage just after the halving had half the room that was promised. |
| Drop each raise once both disks hold it. | Each meeting names a new term, and sides that have caught up begin it. | One request drops, enrols and lifts the fence, and no new message crosses the link. The term also refutes a snapshot from before the last meeting. |
| Skip 4,096, plus a share of the wide skip. | A quarter of the allowance, plus a share. | A machine that is rolled back has the same limits as before, so only the skip protects it. The wide skip cut off at half would be the same for all starts after a minute, and two runs from one snapshot would then give one UID to two messages. |
| A rebuild waits for the registrar. | It jumps wide, and the side goes on trying to fence. | A pair must heal without it. |
| A new disk format for the upgrade. | A flag. | An operator may go back to 1.2.0 on an empty disk. |

## What went wrong on the way
- **A follower took its own raise for stored,** as it builds its record of a verdict from its own folders. The simulator found that in 3 of 400 seeds, once the allowance was a few UIDs.
- **A renewal that comes late** would have dropped a raise made since the sides had parted again. The register now notes the meeting that each raise followed.
- **A move left the count behind,** as a parcel's folder already had a field of that name.
- **Storing that the sides have caught up** ran beside another holder of the disk's mutex, which stopped the stories' fake clock for good.
- **We feared that a tiny allowance needs short lanes,** as the prototype had. It doesn't: with an allowance of 6, or of a lane and 6, a mere change of lane passes the limit.
- **The check of one new UIDVALIDITY in an outage** counted outages by connections. In 1 seed of 2,000 a folder took one during a greeting, and rightly another after that link had ended.
- **A look at a folder past its limit could spin.** With no verdict on its way it was let in to wait for the next, found the peer overdue, and came straight back. One seed in 5,000 never ended.
- The new act also found [SJ1](bugs/SJ1-a-lost-declarers-withdrawn-uid-comes-back.md), which wide jumps have too. [An independent reading](checks/attack-small-jumps.md) found [RG1](bugs/RG1-a-jump-misses-a-renamed-folders-import.md).

## What is left
[Signs of a rollback](signs-of-a-rollback.md) has since narrowed these.
The figures are messages in one quiet folder. A busy one's grow with its allowance, and `uids.least_allowance` raises them for all, with the gap.

| faults | 1.2.0 | with a registrar | without |
| --- | --- | --- | --- |
| Apart, with no raise to be had: a new UIDVALIDITY after | 4 million | 16,000, or 8,000 after a restart | 130,000, or 65,000 |
| A machine is rolled back, and serves without its peer: safe up to | 630,000 after an hour | 4,000; 5,000 after an hour | 32,000; 42,000 |
| Two such runs differ, for each doubling of the silence, by | 130,000 | 190 | 2,000 |
| It is rolled back, the peer is lost with its witness, and somebody vouches: safe up to | 17 million | 16,000; refuted if the sides have met since | 130,000 |
| `declare-gone` on a machine that was replaced | Forbidden; mail missed | Refused | Forbidden; UIDs reused |
| A raise, the loss of that side, and a registrar that is rolled back unnoticed within its term | Safe | UIDs reused | |
| A side jumps wide beside a silent registrar, and is lost with its witness before that hears of it. Its written-off peer goes on. | Mostly safe | Mail missed | |

A folder whose first import batch was on the lost disk still jumps wide, as does an account in which a rolled-back side has shown clashing UIDs.

## How it is checked
Three seeds in 17 play again in six worlds with an allowance of 6 to 2,054, half of them with a registrar (`sim/tight.go`): the ordinary storm, outages with bursts and declarations, raises that succeed and that fail, a machine that comes back, and an upgrade with a loss at each step.
The simulator plays 1.2.0 by taking the limits out of a disk and its messages. Each rule has a mutation, in `mutation_limits_test.go`.

`protocol/limits_test.go` has the gaps at their real size, and the tests of much mail at a sixteenth of the allowance. At full size the quiet folder took 130,000 messages apart, and 65,000 after five restarts.
A folder took 50 a second for twelve hours and then six apart, on a side that was then lost, under one UIDVALIDITY: its UIDNEXT went from 6,479,553 to 8,640,514 at the declaration, and to 12,959,617 at the rebuild.
The twin of that run, in which the other side is lost, was stopped at full size after ten minutes of its last catch-up.
