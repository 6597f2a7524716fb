# LK1: one MOVE to another account, made on both sides, makes two copies

**Open.** Rank 2. 1.1.0 has it too. No fix was tried.

- **Found by:** the last check of 1.2: `twinlab chaos --faults all --timing --duration 0 --seed 48415`, in a flap.
- **Showed:** five shared messages were each twice in one folder, though every command had got OK.
- **Cause:** the two accounts cross separately. A link of 25 ms brought side a the copy that b's MOVE had made, but not the original's deletion. So a listed the message in both accounts.
  Its user moved the copy on, and then the original. `handoffOf` gives a move a new identity once the earlier copy is `Spent`, so that a repeated delivery is not lost. It can't tell this case from that.
- **Idea:** let the copy record when its original arrived. The same arrival is the same move.
- **Test:** its script in test/known, which is expected to fail.
