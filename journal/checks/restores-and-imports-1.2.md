# An independent check of the fixes to restores, the off-site copy and imports

It ran on f335889f, on real processes. It found FB1 to FB6. Each showed in two runs. Each passes its control, and passes on 1.1.0.

## What held
- An off-site copy that 1.1.0 wrote, restored onto two volumes with one segment damaged and one missing. `verify` and `undelete` passed afterwards.
- A mixed pair, followed by 1.1.0 and this build in turn: `--check`, one side's restore, and the pair's restore to four times.
- An encrypted copy in MinIO that 1.1.0 began, and an encrypted backup of 1.1.0. Both were restored.
- Held mail, when a side dies soon after its peer got a new disk, with that side or the pair restored from off-site. The bins' records seem to have crossed by then.
- A backup after a rebuild beside 1.1.0, and with a held message lost on both disks.
- FB1's story, if the whole pair is restored, or with `restore account --alone`.
- BK1's story, with an account erased between the two points.
- An import that 1.1.0 began, repeated through an upgrade, with flags changed and changed back, and flags changed here.
- Ten sessions that pipeline APPEND, MULTIAPPEND and CATENATE up to a quota: the right bytes, no long wait, and not over it.
- 22 patterns on small and large bodies, beside 1.1.0. They differ only as the fixes mean them to.
- The scripts of CL5, CL12, LM5, LM6, LM12, LO4, LO6, PR9, PR17, UP2, UP3, UP5 and UG2, once each.

For CL12, LM12, LO4, PR9 and PR17 the change was read, and only its own script was run. BK11's fix and the watch on a slow bucket were only read.

## Leads, not run
- `outdates` may overlook more than FB1 and FB3: quarantined mail, deleted mail that only the older side kept, and a running peer that has lost a volume.
- `twinbox backup nightly-03:00`, a relative folder with a colon, is now refused. A job that names its folders so would stop at the upgrade.
- A real, empty folder with `\All`, `\Flagged` or `\Important` is left out of an import. A script that files there may then use INBOX.
- A base counts only its own side's mail as live. While the sides are apart, each restart may repack bodies that are in sound packs.
- `CheckHistory` takes any change of the first UIDVALIDITY for a restore. After `resume`, it may refuse a dead side's copy that has mail to hand over.
