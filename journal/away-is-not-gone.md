# Away is not gone

## The problem
[A volume dies](a-volume-may-die.md) with no command, so that its mail is soon on two disks again. But a death can't be taken back: what neither side has is hidden, and returns under new UIDs.
Two cold volumes on one NAS were both given up ([PB10](bugs/PB10-cold-volumes-that-are-both-away-are-both-given-up.md)). A dead one that returned was searched only through the index ([OT7](bugs/OT7-a-dead-volumes-mail-is-not-taken-back-after-a-salvage.md)).

## When both sides lack a volume
None of these was timed.

| | |
| --- | --- |
| Both die. | As it was. Its reason was that waiting leaves the rest on one disk. With cold volumes there is no rest. |
| Copy what the peer has, and wait for what it waits for. | Not built. A missing volume's bodies count as stored, and a pull waits for one that is away. It needs a third kind of body, and a refill that never ends. |
| Let one side's die, by its name. | It gains half, and that side hides mail as soon as the link ends. |
| **Neither dies.** | Chosen: it is the rule for a peer that is being rebuilt, with one more reason. Status is critical, and names the way out. Once either is back, the other dies by itself. |

A refill counts as a lack. So a volume that is only found to be gone by the peer's refill waits too, and no look at the disks is needed before a death.

## A wrong guess
We took the open lock for all of [XS3](bugs/XS3-a-missing-volume-cannot-be-mounted-again.md), and a story agreed. On ext4 the volume still stayed missing: the shutdown had taken a new file, and the gate called that "away".
