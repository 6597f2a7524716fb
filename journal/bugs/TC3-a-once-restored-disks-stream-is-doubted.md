# TC3: after several restores, a sound disk's stream was taken for a copy's

**Fixed.**

- **Found by:** the simulator's seed 9100009698, with `deleted mail came back`.
- **Showed:** after a lost disk, status was critical, and the stand-in gave back only mail. Deletions, moves and flags were undone.
- **Cause:** side a loses a disk, and the pair notes in `Gaps.Ends` that its first run reached position 15. Later a is restored from a backup at position 3, and meets an empty b.
  `reborn` marks as dealt with only the runs that the peer knows, so a's history stays at 3. Then b is restored from a backup that has the end of 15, which is never dropped.
  Many links later a's disk is lost. `takesForCopy` asks `IsCopyTo`, which finds that history short of that end, so the stream is doubtful. Admitting it takes only its mail. The deletion that it held is never read.
- **A wrong guess:** that the judge was at fault, as a move on the other side does keep that message. But it would then be a rescued copy, and here the original stayed. The judge rightly expects a sound disk's stream to be read.
  Nor is it enough that both disks are restored: a peer that knows the run has it marked, and the stream is read.
- **Its kind:** a former machine with such a disk had its deletions held in quarantine (`InheritFrom`), was made to stand by instead of handing over (`isFormerPeerOf`), and could pass for a drill (`usedAsCopy`).
  While it is the peer, `PeerEnds` has its shorter end, and comes first. So it showed only once the disk had a successor.
- **Fix:** an end doesn't count against a disk that knows of it, and whose last meeting was with the judging side (`endsAgainst`). Ends are learnt only at meetings, so the pair has taken that disk as it is.
  A drill's backup is from before the end, and two spares that meet have met somebody else. No end is dropped, so each still gives a snapshot away. Beside 1.2.0 the rule is as before, as both sides must come to one verdict.
- **Weighed:** marking that run as dealt with at the meeting. `accountsFor` and `covers` read such a mark as a rebuild's, so more would have changed.
- **Test:** `TestASoundDisksStreamIsReadAfterSeveralRestores`, `TestAFormerMachineIsNoCopyAfterSeveralRestores`, and the seed. None has whole servers.
