# CR6: mail that was deleted while a disk was dead took the survivor past its memory in the rebuild

**Partly fixed.**

- **You see:** The sound side passes its limit on memory in a rebuild, and one account's mail waits for 20 s.
- **When:** In the outage, the lost side had renamed a folder of over 100,000 messages, and a user deleted it on the other.
- **What to do:** Give that side more memory until the pair is safe.
- **Found by:** an independent test of the merge rules, on real processes with 512 MiB.
- **Showed:** a user deleted a folder of 250,000 messages while the peer's disk was dead. As the new one linked, the survivor took 763 MiB, and a delivery waited 13 s.
- **Cause:** two steps each loaded and rewrote every tombstone that the peer had not stored: `NoteLostPeer`, and `rescueEscaped`.
- **Fix:** the second goes in slices. The first must come before the old disk's lines are merged, so the head notes their stretch of the log, and slices write the marks later (ledger/unheard.go).
  The same rebuild takes 353 MiB, and the delivery waits 1 s (one run, on busy cores). See [the decision](../a-rebuild-in-slices.md#marking-an-outages-deletions).
- **Left:** with 750,000 deletions it takes 433 MiB, and a delivery still waits 5 s. That is not traced, but may be [LX4](LX4-a-rebuild-loaded-every-tombstone.md)'s last step.
  `rescueRenamed` makes all its copies in the step that merges the RENAME: 1,068 MiB and 22 s for 200,000. To slice that, the account must remember that copies are due. That was not tried.
- **Test:** `TestASurvivorSeesToALargeDeleteInSlices`. For what is left, its script in test/known is expected to fail.
