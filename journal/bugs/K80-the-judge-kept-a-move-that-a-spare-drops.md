# K80: the judge counted on a move that an admitted spare drops

**Fixed.** It was a false alarm of the simulator. The server did what [the promises](../../docs/promises.md) say.

- **Found by:** seed 3000005259, in [a run of fresh seeds](../checks/a-million-seeds.md). It fails at 03097b4c too.
- **Showed:** "a number appeared below a UIDNEXT that had been shown". Side b moved a message from UID 2 to UID 3, and showed that alone.
  Its disk went back by one sync, which kept the move. It was resumed although a was alive, and then admitted. The pair went on showing UID 2.
- **Cause:** `admit` keeps a spare's mail and drops its other changes, so the move was lost as if with its disk, and such a message has its old UID.
  The judge took every change that an old disk holds for handed over.
- **Fix:** the judge is told of the admission. It then allows the old UID of a message whose move or deletion the peer had not heard of by then.
  To count those changes as lost would have been shorter, but would have loosened every check that reads that.
- **Test:** `TestAMoveThatASpareDisownsGivesBackItsUID`.
