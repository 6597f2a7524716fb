# How far to jump

**[Small jumps](small-jumps.md) supersede this for UIDs,** wherever somebody vouches for the survivor. It still holds for the other losses, and for modseqs and UIDVALIDITYs.

**The problem.** After a loss, UIDs jumped by 2^24, which clears all that a lost disk can have shown, as long as that disk had not jumped too. It may have: after `declare-gone` ([Q8](bugs/Q8-declared-and-then-lost.md)),
or because it had replaced the very machine that now outlives it ([E20](bugs/E20-two-jumps-to-one-place.md)). Tests showed one UID for two messages in both.
The survivor's disk is the same whether or not that happened, so no rule can be exact.

| option | |
| --- | --- |
| A new UIDVALIDITY at each lost machine. | No. It is exact, but every client would fetch all its mail after an ordinary replacement. |
| A third party that remembers jumps. | No. A lone pair has none. |
| A random extra. | No. Half the time the later jump lands lower, and clients then miss all new mail. |
| **An extra that grows with the time since the lost machine was heard.** | Taken. Both jumps count from the same moment, when the two machines last heard each other. |
| **Two jumps if the witness is lost too.** | Taken. That is exact for a declared jump, whatever the clocks say. |
| **The witness keeps the peer's birth.** | Taken. That is exact whenever the witness is left. Without it the two rules above make the later jump the shorter: 17,444,865 after 34,189,317 in the test. |

## The cap
A lost side may have declared: one jump, its extra, and half a jump of UIDs shown alone. Two jumps must clear that, so the extra must stay below half a jump. It is a quarter, 4,194,304.
A folder has 2^31 UIDs, and so lasts 56 to 63 lost machines.

## The curve
Lanes are 1,024 wide, so two landings less than 2,048 apart can give the same first UID. These are the UIDs between two jumps, by calculation:

| first jump, second | linear, cap at 12 days | square root, cap at 48 days | **a step for each doubling, cap at 97 days** |
| --- | --- | --- | --- |
| 2 s, 3 s | 4 | 651 | 2,048 |
| 1 h, 2 h | 14,400 | 50,900 | 253,952 |
| 1 day, 2 days | 345,600 | 249,000 | 262,000 |
| 7 days, 8 days | 345,600 | 110,000 | 43,200 |
| 30 days, 60 days | 0 | 897,000 | 262,000 |

The last has no weak end. It is linear between powers of two, and uses integers: two architectures may round floats differently, and both sides must get the same.

## Details that matter
- **The second jump is kept as extra,** and not as a second loss. So an account that had jumped at `declare-gone` still knows that it foresaw this loss, goes the rest of the way, and withdraws nothing.
- **A declaration's extra is an advance** on the meeting's. If the two were added, a side that had declared could land above a later one that had not.
- **Extras are summed,** on the disk and in each account, as an account with no records deals with many losses at once.
- **The time goes by the later of the two hellos' clocks.** A repaired machine's is likelier to have been reset than to be ahead.
- **When the peer was last heard** is saved with each sync, and once a minute if there is none. The time of the last meeting would not do: a link can last for months, which is beyond the cap.
  A disk that doesn't know it, as just after the upgrade, gets the cap.

With neither the second jump nor the extra, 26 of the simulator's first 600 seeds fail. With the extra alone we saw none fail: it also clears a declared jump, while clocks are right and folders quiet.

**What is left** is in [the runbook](../docs/runbook/replace-a-disk.md#if-the-pair-goes-back-to-a-replaced-machine).
Also, the modseqs no longer jump by whole multiples, so after a jump an import must compare a folder's sum to know that no client has changed it. One that was imported under disk format 4 may have no sum, and then counts as changed.
