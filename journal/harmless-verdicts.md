# A wrong verdict on a machine must destroy nothing

**The problem.** A clone and a backup can be the same byte for byte, and so can a snapshot with its memory and an image from an outage.
Each new rule for [spares](spares.md) only moved the error, and either error lost mail with status OK.

| option | result |
| --- | --- |
| Quarantine all that an old disk has, and its peer has no tombstone for. | Tombstones are pruned. A plain restore quarantined 8 deleted messages in four accounts. |
| Each message knows the line that made it. | It still lost mail after `admit`: what is heard is a high-water mark. |
| A new epoch whenever a link ends. | It missed a snapshot that was taken apart. It would also end a long COPY at each break. |
| Quarantine what any late disk deletes. | A side's repair of its own metadata then warned for all eight accounts. |
| **Quarantine only where the verdict is in doubt.** | None for an old folder, a backup, an empty disk or a linked machine's image. 4 for an image from an outage. |

Doubt has two forms. A disk that took itself for current may have run twice, so its unconfirmed mail is kept. An old disk on another machine may be a drill's, so what it deletes is kept.

**What the first patch missed.** The process kept its epoch after the rebuild, though the peer had heard that epoch as far as the first run got. With that, 126 of 200 seeds fail.
So a side that is rebuilt in a run which its peer has already met takes a new epoch for its log. That happens once for each rebuild, so it costs a flapping link nothing.

The simulator's new act then lost mail in 16 of 200 seeds. A second return to one snapshot passed for the machine that the first had replaced, and `reinstate` made it an ordinary old disk.
So a reinstated machine is in doubt too.

**Left.** A snapshot's deletions and flags are dropped, and a clone's moves and flags count.
