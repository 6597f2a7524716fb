# S73: a wide line that had stalled could take a third of a second longer to fill

**Fixed.**

- **Found by:** `TestAWideLineThatStallsAtFirstIsSoonFull`, in 14 of 55 runs on two busy cores.
- **Wrong guess:** that [S70](S70-pings-that-passed-for-a-long-link.md)'s fix had done it.
- **Cause:** the stall left a low rate, and so a small window. A round in which less than 64 KB crosses lasts a quarter of a second, so that frames which end together don't pass for a wide path.
  So the window grew only that often. The test passed if its sender happened to wake among the stall's reports, and got 40 KB out before the hope fell.
- **Fix:** a round ends on time if somebody was kept waiting, though none of its pieces met a queue. The test, unchanged, then passed 141 of 141 runs.
