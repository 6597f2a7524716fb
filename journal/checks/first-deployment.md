# A first deployment, from the documents alone

Somebody who knew Dovecot and Postfix, but not Twinbox, followed the runbook at 2602be3 on two machines of one core each.

## What was done
`make release`, the .deb and [deploy.md](../../docs/runbook/deploy.md), with a certificate. Then each machine delivered some 22 messages a second to one account, by turns to either side, and retried on the other.
Meanwhile b was stopped and given an empty data folder, and both sides were upgraded in turn, to a later commit of the same day that was packaged as 1.0.1.

All 3,637 accepted messages were on both sides, once, with the same UIDs and bytes. Five listings from before and between those steps kept every UID, and their UIDVALIDITY.

Not tried: systemd (the machines had none), `scp` (`twinbox init` ran on a third machine), a real second disk, Postfix, a partition, and an upgrade that changes a format.

## Where it stumbled
| | now |
| --- | --- |
| `twinbox verify` said "have a look at the disk" in 3 of 32 runs, on sound disks. It counted a body that had yet to cross as repaired. | Fixed, with a test. |
| `twinbox init` said to copy its files to `/etc/twinbox`. The server then can't read them. | It points to the commands. But `config check`, as root, still calls such files good. |
| Adding an account before the start, as the page had it, prints "could not reach side a's server". | The start comes first. |
| Status says "down" just after a start. Nothing said where the log is, or how to start without systemd. | The page says so. |
| How to stop a side whose disk still works came a section after the steps. Its log then asks "Is the disk mounted?" | Both are in the steps. |
| The upgrade page runs the new program before it is installed. | It says how. |
| "Promote" sounds like a failover. "The join" was used before it was explained. | Mended in ARCHITECTURE.md. |

## The promises, against 6db2989
No promise was dropped in the rewrite. Each limit of the old page is in [promises.md](../../docs/promises.md), or on a page that it links to. These had drifted, and were put right:

- Limits 2 and 4 lasted until an account had "caught up", which includes its bodies. They had ended once its records had crossed.
- The short page didn't say that a lost disk can renumber mail.
- What is left of [three UIDs](../three-uids.md) had moved from the known failures into limit 2, and had narrowed `visible`. It is a known failure again.

The other known failures that are gone each left with a fix. Those fixes were not run again here.
