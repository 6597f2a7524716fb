# An attack on small jumps

An independent reading of [small jumps](../small-jumps.md) and [the registrar](../the-registrar.md), with runs on real processes. It found [RG1](../bugs/RG1-a-jump-misses-a-renamed-folders-import.md),
nearly cured [UL1](../bugs/UL1-a-raise-waits-on-a-narrow-link.md), and cured [SJ1](../bugs/SJ1-a-lost-declarers-withdrawn-uid-comes-back.md) for a side whose witness is left.

## On real processes
Each run compared every UIDNEXT with the highest that a client had seen under that UIDVALIDITY.

| run | result |
| --- | --- |
| With a stand-in: 32,768 messages apart, that machine lost, and `replace-peer`. Then a's disk, then b's machine, each after showing mail in an account that had no records. | Held, under one UIDVALIDITY. An empty account's gap was 65,536 each time. |
| `twinbox renumber`, mail apart, and a lost disk. | Held. |
| With the real 1.2.0 and no registrar: a loss with one side upgraded, and with both; a small declaration, and then 1.2.0 on an empty machine; a loss of that; the upgrade again, and a loss of each side. | Held. Gaps were 524,288 between upgraded sides, and wide otherwise. |
| With a stand-in: a machine is rolled back to before its last start and 16,384 messages, and starts without its peer. | It refused IMAP until they met. |
| An import, then mail apart with the stand-in stopped, and a lost disk. | No new UIDVALIDITY, and INBOX held. A folder that the survivor had renamed did not: **RG1.** |

**Not run:** etcd as the registrar, a move between pairs, and the twelve busy hours. `replace-peer` vouched, but the new machine did not start from the files that it wrote.

## By reading
| suspicion | verdict |
| --- | --- |
| A meeting that only one side stored sizes the jump twice, or not at all. | No. The distances are totals that merge by maximum, and the next meeting counts no new loss. |
| Two sides work out different numbers for an account with no records. | They may, but the later is never lower, and a jump makes the account join. |
| A late renewal, or a stale ruling, drops a raise or a fence. | No. |
| A follower counts from a verdict that its leader has not noted. | No. `Offered` is durable before that leaves. |
| The skip after a start is needlessly narrow. | No. Half the allowance is 8,192 messages with a registrar. The skip is 4,000 of them at once, and the rest tells two runs from one snapshot apart. A floor of three eighths would give 6,100, but such runs would differ by 64 messages for each doubling, and not 190. |
| A declarer takes a needless new UIDVALIDITY. | Perhaps, and not shown: if it declares between the meeting that lowers the allowance and the catch-up, or with a verdict of more than an allowance on its way, and no registrar answers. It lands above its ceiling. That is safe. |

## The checks that had been changed
| change | verdict |
| --- | --- |
| The UIDs in 13 scenario files. | Right. Only UIDs moved, to the ceiling; modseqs and UIDVALIDITYs are as before, and unvouched losses are still wide. |
| Two mutations' edits. | They take out the same rules. |
| A rehearsal ignores `Bounds`. | Rightly, but nothing then checked them. Now a side must count on none that its rebuilt peer lacks, by either way. |
| One new UIDVALIDITY is excused until the next link. | Right to count by links. But it remembered only the last folder, so two could take turns. It now remembers all. |
| The outage act left no verdict on its way if the declarer was to be lost. | That hid more than SJ1 needs. It now does so only if the witness is lost too. |

The simulator's witness had kept no withdrawals, and now does. At first it dropped them at a meeting, which the store never does: seed 1940 then showed SJ1 after a link that lasted 30 ms.
