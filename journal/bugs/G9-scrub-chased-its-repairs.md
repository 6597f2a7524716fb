# G9: `verify` chased its own repairs on a disk that can't read

**Fixed.**

- **Found by:** whoever made [the attack on storage](../checks/attack-storage.md).
- **Showed:** on a side whose reads of bodies all failed, `verify` fetched the same five messages 428 times in a minute, and went on. It counted each as repaired.
- **Cause:** a repair goes to the end of the open file, which is the one that the scrub was reading. So it ended only once that file was full.
- **Fix:** the scrub takes up a body once in each file. It reads its repair back, and counts one that fails in `awaited_bodies`, so `verify` exits with 1.
- **Cost:** one more read for each repair. That may come from the kernel's cache.
- **Test:** `TestAScrubDoesNotChaseItsOwnRepairs` (`stories`).
