# MR2: In a fleet, a snapshot with its memory still drops the mail that it took, if it is restarted before it links

**Open.** Rank 1, as DR2. Found by an independent test of the changed merge and rebuild, at 083610a4.

- **Promise:** B1, D1, D56. It takes a rollback and a restart.
- **Shows:** side a of a fleet's pair goes back to a snapshot with its memory, and gives 250 for a delivery. Its server is restarted, and then links. The message is in no folder and not in quarantine, and status says OK. It lies in the bin, as if its user had deleted it. A pair that is in no fleet keeps it.
- **Cause:** `Disk.meet` (protocol/disk.go) sets `Relapsed` only if the disk is still `sound()` at the meeting, or is in the run that has run twice. In a fleet the directory finds it old first: `Disk.Hear` (protocol/testimony.go) calls `FindOld` at the start, and does not set `Relapsed`. So no message is `Unproven`, and `binDoubted` takes it for deleted. The directory hears every five minutes, so this holds for nearly any snapshot.
- **1.1.0:** has it too.
- **Idea:** have `Hear` set `Relapsed` if the disk was sound before it was refuted. Look at the other callers of `FindOld` too: `Recover`, and store/open.go. A lost witness also makes `sound()` false.
