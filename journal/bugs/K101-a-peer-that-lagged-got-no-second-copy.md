# K101: a linked peer that lagged got no second copy

**A limit.** It is fixed as far as the peer's memory goes. For a peer that is away, with no third machine, the issue lets it stand.

- **Found by:** a reading of the limits, and then a measurement on real processes.
- **Showed:** beside a peer whose syncs took 1.2 s, a machine was lost after ten seconds of mail. The peer lacked up to two thirds of what had been answered.
- **Cause:** a peer that lagged got no [slips](../slips.md), so it learnt of mail only by rounds, each of which waits for its disk. And a slip whose body was still being written as the link ended was dropped.
- **Fix:** it gets slips too, and the answer waits up to `peer.wait` for its echo, which shows that it has the slip in memory. One that is stored only after the link has ended is filed then. [The figures, and what was tried](../a-second-copy-in-memory.md).
- **Cost:** about 3 ms at the median, beside such a peer. Each slip is a further record on its slow disk.
- **What stays:** mail is answered from one disk and the stand-in once the peer holds 1,024 slips of that account, 16,384 in all, or 32 MB of bodies; if its body is not pushed, as one over 2 MiB isn't; if it makes a folder or is forwarded; and for IMAP's changes. To wait then would break D16's 0.6 s beside a slow peer.
- **Test:** `TestBesideAPeerThatLagsAnAnswerWaitsUntilThatHasTheSlipInMemory`, and `TestASlipThatWasOnlyInMemoryAsItsLinkEndedIsFiled`.
