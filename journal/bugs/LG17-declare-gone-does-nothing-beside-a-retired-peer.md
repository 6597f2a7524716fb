# LG17: beside a retired peer `declare-gone` says "has noted that", and does nothing

**Open.** Rank 3. No fix has been tried.

- **You see:** Unknown names and rejected mail get 451, even after `declare-gone`.
- **When:** The peer was retired, and its successor has not come.
- **What to do:** Start the successor.
- **Found by:** an independent test of a lone pair that loses a disk or a machine.
- **Cause:** a declaration is skipped beside a retired peer, to spare the jump. `findRecipient`, `filtering.run`, `FileOrSpare` and `DuePost` ask only for `PeerGone`.
- **A lead:** let `PeerRetired` count there too. That peer has no news.
- **Test:** its script in test/known, which is expected to fail.
