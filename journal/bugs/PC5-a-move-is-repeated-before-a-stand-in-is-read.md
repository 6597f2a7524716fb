# PC5: a move between accounts can be made a second time before a stand-in has been read, which doubles the message

**Partly fixed.** The survivor now refuses that move while it waits for a stand-in. What is left takes a stand-in that it has no reason to wait for.

- **You see:** Two copies of a message that was moved between accounts. Nothing is lost.
- **When:** A side moves mail between accounts while its peer is away, and its disk is lost when only one of those accounts has crossed. A client makes the same move before the stand-in is read, because that stays away for over ten minutes, or its folder is mounted late.
- **What to do:** Delete one copy.
- **Found by:** `twinlab chaos`, in one of the losses of five runs. Five messages were doubled, in the 4 s that it took to read the stream.
- **Cause:** On a link, or after a rebuild, a message that is listed in both accounts counts as two, since no deletion of the original is to come. But a stand-in may still bring one.
- **Fix:** If the target has a copy from an earlier move, the MOVE gets `NO [INUSE]` until each stand-in has been read after a loss. One that doesn't answer counts for ten minutes from when the sides last linked or parted. Other moves go on.
- **Also left, by reading:** The survivor knows of the loss only in memory, so after its restart it refuses only once it has listed the stream. And the new side goes by its own way to the stand-in, though its peer does the reading.
- **Test:** `TestAMoveIsNotRepeatedBeforeTheStandInIsRead`, whose four cases each ended with two copies, and `TestAStandInThatStaysAwayRefusesNoMoveForEver`. The simulator lacks this rule. The script in test/known, which hides the folder, is still expected to fail.

| option | verdict |
| --- | --- |
| Keep only the refusal of a copy that is out of reach, as first proposed. | Not enough, by reading. A copy that is still in its folder was never refused, and the story doubles that too. |
| Refuse every move between accounts meanwhile. | No. A stand-in that is away would stop work that can't double anything. |
| Refuse until the stand-in answers, however long. | No. The machine may be gone for good. |
| Wait while the new disk's witness says that a stream is missing. | Not built. It would cover the hidden folder, but the survivor would have to be told. |
