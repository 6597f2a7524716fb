# R6: beside a slow disk, one TCP reset became a split brain

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a reset while the slow side had over 2 s of reads or writes under way made both sides serve alone, show stale folders and renumber mail.
- **Cause:** a side looked for the next link only once all the old one's work had left its disk. Meanwhile it turned the peer away, and both counted that as silence.
- **Fix:** the next link waits only for the goroutines that read the old one's connections. Bodies, steps, the backfill and the catch-up end in their own time. An account's queue now knows which link its messages came on, and a rebuild is marked as finished only under the lock that a meeting takes.
- **Cost:** none.
- **Test:** both tests marked `Bug R6`. The second has a slow step, which the trial fix still waited for.
- **Left:** a link that is reset while a side is storing the disks' record, as at a meeting, still waits for that sync.
- **Attack:** held. 66 stories of eight resets each, beside slow syncs and slow reads of bodies, showed nothing stale and renumbered nothing.
