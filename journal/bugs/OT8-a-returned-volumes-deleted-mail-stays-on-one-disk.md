# OT8: deleted mail from a returned volume stays on one disk, and status says OK

**Open.** Rank 3. No fix has been tried.

- **You see:** After a lost disk, `undelete` lacks some mail.
- **When:** It came and was deleted during an outage, on a volume that was given up and then returned.
- **What to do:** Back that side up once the volume has returned.
- **Found by:** an independent test of the operator's tools.
- **Cause:** by reading: `gather` (deleted/catchup.go) is told that the bodies are absent, and `endCatchUp` notes the bin as copied. `salvage` (body/away.go) gets them back later, and tells nobody.
- **A lead:** after a salvage, have the peer go through those accounts' bins again.
- **Test:** its script in test/known, which is expected to fail.
