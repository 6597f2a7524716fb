# PC5: a move between accounts can be made a second time before a stand-in has been read, which doubles the message

**Partly fixed.** Both sides refuse that move while either waits for a stand-in. What is left takes a stand-in that neither has a reason to wait for.

- **You see:** Two copies of a message that was moved between accounts. Nothing is lost.
- **When:** A side moves mail between accounts while its peer is away, and its machine is lost when only one of those accounts has crossed. The stand-in is away for over ten minutes, and a client makes the same move before it is back.
- **What to do:** Delete one copy.
- **Found by:** `twinlab chaos`, in one of the losses of five runs. Five messages were doubled, in the 4 s that it took to read the stream.
- **Cause:** On a link, or after a rebuild, a message that is listed in both accounts counts as two, since no deletion of the original is to come. But a stand-in may still bring one.
- **Fix:** If the target has a copy from an earlier move, the MOVE gets `NO [INUSE]` while either side expects a stream. It asks the peer, which costs only such a move a round trip. Other moves go on.
  - A stream that the new disk's witness knows of is expected until it has been read, or `twinbox loss acknowledge` gives it up. That covers a folder that is mounted late.
  - A stand-in that doesn't answer counts for ten minutes from the loss. That goes by the age which the disk has stored, so a restart doesn't end it. At first it began anew with each change of the link, so a link that flapped refused the move for ever.
- **Also left, by reading:** While the sides are apart, each goes by what it knows itself.
- **Tests:** `TestAMoveIsNotRepeatedBeforeTheStandInIsRead`, `TestAMoveIsNotRepeatedWhileTheWitnessMissesAStream`, `TestAMoveIsNotRepeatedAfterARestartOfBothSides` and `TestAFlappingLinkRefusesNoMoveForEver` each failed before. The simulator lacks this rule. `TestAMoveIsNotRepeatedWhenTheStandInIsLate` is expected to fail.

| option | verdict |
| --- | --- |
| Keep only the refusal of a copy that is out of reach, as first proposed. | Not enough, by reading. A copy that is still in its folder was never refused, and the story doubles that too. |
| Refuse every move between accounts meanwhile. | No. A stand-in that is away would stop work that can't double anything. |
| Refuse until the stand-in answers, however long. | No. The machine may be gone for good, and with the witness lost nothing says that it had a stream. |
| Put the witness's word in the hello. | No. It changes while a link lasts, and the question is rare enough to be asked each time. |
