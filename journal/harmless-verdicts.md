# A wrong verdict on a machine must destroy nothing

**The problem.** A clone and a backup can be the same byte for byte, and so can a snapshot with its memory and an image from an outage.
Each new rule for [spares](spares.md) only moved the error, and either error lost mail with status OK.

| option | result |
| --- | --- |
| Quarantine all that an old disk has, and its peer has no tombstone for. | Tombstones are pruned. A plain restore quarantined 8 deleted messages in four accounts. |
| Each message knows the line that made it. | It still lost mail after `admit`: what is heard is a high-water mark. |
| A new epoch whenever a link ends. | It missed a snapshot that was taken apart. It would also end a long COPY at each break. |
| Quarantine what any late disk deletes. | A side's repair of its own metadata then warned for all eight accounts. |
| Quarantine only where the verdict is in doubt, on the old disk's side. | None for an old folder, a backup, an empty disk or a linked machine's image. But 4 for an image from an outage, which is a plain restore. |
| Tell the runs apart by the time of day, or by a running hash. | Not built. A guest's clock goes back with its memory, and the peer would need the hash of every sync. |
| **The sound side decides, and takes its bin as proof.** | None for any of those. The same rule serves a link, an admitted machine and a replaced one, even if that runs 1.1.0. |

Doubt has two forms. A disk that took itself for current may have run twice, so its unconfirmed mail is kept. An old disk on another machine may be a drill's, so what it deletes is kept.

**What the first patch missed.** The process kept its epoch after the rebuild, though the peer had heard that epoch as far as the first run got. With that, 126 of 200 seeds fail.
So a side that is rebuilt in a run which its peer has already met takes a new epoch for its log. That happens once for each rebuild, so it costs a flapping link nothing.

The simulator's new act then lost mail in 16 of 200 seeds. A second return to one snapshot passed for the machine that the first had replaced, and `reinstate` made it an ordinary old disk.
So a reinstated machine is in doubt too.

The act first waived the judge's promise for mail, and checked that itself. Now it tells the judge of each message that both sides have in quarantine, with its body, and fails on any there that is not a second run's.
That found that `admit` quarantined mail which the bin proved deleted.

To doubt every replaced machine failed seed 1100025633: a rebuild copies no bin, so deleted mail was quarantined. Only one that is shown to be a copy is doubted now (`IsCopyTo`).

**Left.** The bin forgets: after `keep_deleted`, a purge or a rebuild, an image from an outage quarantines what was deleted of its unconfirmed mail.
A snapshot's deletions and flags are dropped, and a clone's moves and flags count.
