# PC5: a move between accounts can be made a second time before a stand-in has been read, which doubles the message

**Open.**

- **You see:** Two copies of a message that was moved between accounts. Nothing is lost.
- **When:** A side moves mail between accounts while its peer is away, and its disk is lost when only one of those accounts has crossed. A client of the peer makes the same move once the new disk has linked, and before the stand-in has been read.
- **What to do:** Delete one copy.
- **Found by:** `twinlab chaos`, in one of the losses of five runs. Five messages were doubled, in the 4 s that it took to read the stream.
- **Cause:** Until the link came, that side refused the move, as its catch-up had broken off between the two accounts. A link ends that refusal, since the rest then crosses. But a new disk lacks the rest, which is still with the stand-in. This is inferred from the record, which has those refusals but not their reason.
- **Tried:** No cure. The likely one is to keep refusing while a stand-in has yet to be heard from after a loss.
- **Test:** its script in test/known, which is expected to fail.
