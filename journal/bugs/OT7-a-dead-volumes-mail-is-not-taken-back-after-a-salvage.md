# OT7: after a salvage, a dead volume that returns no longer brings back the lost mail

**Open.** Rank 2. No fix has been tried.

- **You see:** Mail stays lost, though its volume is mounted again.
- **When:** The volume had been given up, and that side's metadata was then damaged.
- **What to do:** Copy the volume before `loss acknowledge`, which empties it.
- **Found by:** an independent test of the operator's tools.
- **Cause:** by reading: `salvage` (body/away.go) reads only the places that the index names for segments that are nowhere. A recovered index is made from the volumes in use, and has no such lines.
- **A lead:** while anything is listed as lost, scan a returned volume's files for those ids, as `Reindex` does. `Renew` should not run before that scan.
- **Test:** its script in test/known, which is expected to fail.
