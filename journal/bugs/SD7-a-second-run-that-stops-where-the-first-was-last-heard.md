# SD7: a snapshot with its memory passes for the present disk, if it stops just where its first run was last heard

**Open.** Rank 2. Three fixes were weighed, and none was built.

- **You see:** Mail that a machine took after a rollback may be on that side only, and status says OK.
- **When:** It went back to a snapshot with its memory, could not reach its peer, and was restarted within one sync of the position that the peer had last heard.
- **What to do:** After such a rollback, run `twinbox verify`, which compares the sides.
- **Found by:** the simulator's seeds 7400006547 and 9400012832. [AT1](AT1-a-snapshot-that-outruns-its-first-run.md) had named it, by reading. It was not tried on real processes.
- **Cause:** A second run gives itself away by a position that the peer has heard and that it has never sent. A run's last two positions may have been sent after its last sync began, so `noteLastSilence` can't count them. With the check taken out, the first seed loses no mail, as the simulator then runs a scrub.
- **Weighed:**
  - To store that there was no link, and sync before each hello. A second run that stops before it notices its dead link still passes.
  - To send no position after a silence until a sync has recorded that. It puts a sync on the path of answers.
  - To go by when the peer was last heard. A copy-only link carries positions and renews no lease, so an honest crash could pass for a rollback.
- **A lead:** a digest of the log's last line beside the position. Two runs can share a number, but not their bytes.
- **Test:** `TestASecondRunIsNoticedWhereverItStops`, which is expected to fail.
