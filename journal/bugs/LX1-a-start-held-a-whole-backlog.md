# LX1: each start held one account's whole backlog in memory

**Fixed.**

- **Found by:** an independent test at the limits, on real processes with 512 MiB.
- **Showed:** after a MOVE of 200,000 messages in an outage, a restart took 810 MiB, and with 600,000 it took 3,336. A container would have killed the side with the only copy at each start.
- **Cause:** `CopyAll` loads every unconfirmed line with its message. A start called it to renew the outbox, in the account's first step, and on a full disk to check the copies. It also read the outbox's files whole.
- **Fix:** all three go [in pages](../the-outbox-in-pages.md), and files are read through a window. The same restarts take 91 and 180 MiB.
- **Left:** the account's first step still waits for its copy: 4.5 s and 11 s on busy cores, where it was 12 and 28. A recovery from damaged metadata still loads whole accounts.
- **Test:** `TestALongBacklogIsCopiedInPages`, `TestASeriesThatIsCutShortVoidsNoEarlierCopy`, `TestACopyInPagesRecoversAllThatAWholeOneDoes`.
