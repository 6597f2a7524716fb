# Empty folders, replaced machines, and a rebuild that renumbers nothing

## Both folders empty
With neither volume mounted, the sides founded a new pair, served empty mailboxes, and overwrote both witnesses. The real disks then looked old.

An empty folder beside a witness that names a pair now leaves the witness alone, and two such sides refuse to meet. The open question was deliveries.

| option | outcome |
| --- | --- |
| Take them until the peer turns out to be empty too. | Whichever side starts first takes mail into the mount point, and mounting the disk hides it. So does one empty side whose peer is away. |
| Take them, and note that in the witness. | The operator learns of the hidden mail, but must still dig it out, and the real disk is no longer sound. |
| **Defer them until the side has met a peer that has the mail.** | The MTA keeps them. A delivery waits one lease for that meeting, so an ordinary new disk defers nothing. |

That narrows `available`: an empty disk whose peer is away used to take deliveries. An old disk, and a new machine with no witness, still do.

## A replaced machine
Its witness agrees with its disk, so it served alone. When it got the link it was rebuilt, and its successor was then the old disk.

**Telling it from a backup.** Births and positions can't: a restored backup and a replaced machine are both behind, and the machine's disk may be dead.
So a machine has a random number in its witness, and both sides keep a list of the numbers that have had a successor. Two cases needed more:

- A witness on a volume that is missing for one start gives the same machine two numbers. So whichever machine has the side's present disk is never the replaced one.
- A successor that is a snapshot of the whole machine has the same number. Giving it a new one would make a second rollback to that snapshot a replaced machine.
  So the list notes how far the original had got, which the snapshot lacks.

**Telling it at all.** A side that is linked turns every connection away. A second, concurrent link would also catch the successor's own redial, and end it young.
So a side with no link makes a *visit*: one connection, marked by its first byte, with a question and an answer. The log is handed over on the same connection.
The host merges it as an old disk's, and logs the result as its own, or the successor would never get it. Nothing is rebuilt, so no UID changes.

## A harmless loss
A rebuild jumped and promoted because the lost disk *may* have served alone. The witness now says whether it may have.

A clear witness must be no further back than the peer's record of that side. Epochs are random, and a counter of starts counts upwards after a rollback too.
So the witness keeps its last 16 epochs, and the peer's record must be among them. Births are counted twice, all and harmful, and an account jumps for the difference
between the second count and its own. A harmless loss in the middle of a harmful rebuild then takes nothing away.

`declare-gone` first raised the harmful count. After a wrong declaration that count could neither stay (the next harmless loss would jump) nor go (an account that had
jumped would miss the next harmful one). So declarations have a count of their own.

## What the simulator found
| in 60,000 seeds | cause |
| --- | --- |
| A declared rebuild jumped again. | Only the new machine had stored the first meeting, so the second was no birth. |
| A pair never settled. | Without a jump, an account that had no records was not dirty, and never answered its peer. |
| A UID appeared below a UIDNEXT, twice. | A clear witness was put back from a snapshot that the peer knew nothing beyond, and then found its disk empty. That is the limit on rollbacks (L4), and the simulator allows for it there only. |

A loss is still taken for harmful, needlessly, if the witness was not synced before a power cut, after more than 16 starts apart, or if an empty folder is lost again
after a meeting that only its peer stored.
