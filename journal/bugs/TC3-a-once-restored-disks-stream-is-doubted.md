# TC3: after several restores, a sound disk's stream is taken for a copy's

**Open.**

- **You see:** After a lost disk, status is critical, and the stand-in gives back only mail: deletions, moves and flags are undone.
- **When:** Its side was once restored beside an empty peer, which later got an earlier backup.
- **What to do:** Take that mail, as status says.
- **Found by:** the simulator's seed 9100009698, with `deleted mail came back`.
- **Cause:** side a loses a disk, and the pair notes in `Gaps.Ends` that its first run reached position 15. Later a is restored from a backup at position 3, and meets an empty b.
  `reborn` marks as dealt with only the runs that the peer knows, so a's history stays at 3. Then b is restored from a backup that has the end of 15, which is never dropped.
  Many links later a's disk is lost. `takesForCopy` asks `IsCopyTo`, which finds that history short of that end, so the stream is doubtful. Admitting it takes only its mail. The deletion that it held is never read.
- **A wrong guess:** that the judge was at fault, as a move on the other side does keep that message. But it would then be a rescued copy, and here the original stayed. The judge rightly expects a sound disk's stream to be read.
  Nor is it enough that both disks are restored: a peer that knows the run has it marked, and the stream is read.
- **Tried:** no cure was built. An end could stop counting against a history that the pair has since accepted. But those ends are what gives a snapshot away, so this needs the simulator first.
- **Not checked:** whole servers, and whether the other callers of `IsCopyTo` misjudge such a disk too.
- **Test:** `TestASoundDisksStreamIsReadAfterSeveralRestores` is expected to fail.
