# S51: a rebuild never ended on a link that kept breaking

**Fixed.**

- **Found by:** [the attack on snapshots](../checks/attack-snapshots.md), before they were released.
- **Showed:** 16,384 messages, 16 KB/s and a reset every 10 s. Through the log that took 2 links and 286 KB. A snapshot had not arrived after 40 links and 6.5 MB.
- **Cause:** a snapshot is gathered in memory, and each link began it again.
- **Fix:** once two snapshots of an account have broken off, it goes through the log, which resumes. That also frees a new side that is killed for want of memory.
- **Test:** `TestARebuildEndsOnALinkThatBreaksMoreOftenThanAnAccountCrosses`.
