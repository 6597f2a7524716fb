# RN3: the ring's file grew without bound while it waited for room

**Fixed.**

- **Found by:** [reading the ring](../checks/the-ring-read.md), before any release had it.
- **Showed:** when neither the ring nor the segments had room, as on a full Btrfs or ZFS, a frame was tried every 50 ms, each time further on. After an hour a small one lay 800 MB into the file. A busy side keeps its ring, and a start after a crash reads all of that into memory.
- **Fix:** a write that fails takes no pages.
- **Test:** `TestARingDoesNotGrowWhileItWaitsForRoom` (`internal/storage/store`).
