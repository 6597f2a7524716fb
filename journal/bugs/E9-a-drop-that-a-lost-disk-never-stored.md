# E9: the last copy of a delivery was lost with the disk that was to rescue it

**Fixed.**

- **Found by:** the simulator.
- **Showed:** simulator seed 720039955. As in [E3](E3-drop-of-the-last-copy.md), one side dropped a double, while the other showed both and its user deleted the copy that was kept. That deletion crossed,
  and the user's side lost its disk before it had the drop. The mail was gone, even when that disk turned up.
- **Cause:** only the side that gets a drop rescued the double, and an old disk never judges one.
- **Fix:** the copy that is kept remembers its doubles. When the peer deletes it while a drop is not yet agreed, the double's tombstone holds on to the body, as in [K2](K2-move-on-an-old-disk.md), and this side rescues it if the peer's disk is lost.
  It does so at once if the deletion comes from a late disk that never stored the drop. If the peer has deleted the double too, nothing is rescued.
- **Cost:** the double's fact in the record of the copy that is kept (tags 48), and a mark on a change that is its sender's own deletion (tag 49). This side can't tell whether the lost disk had shown the double. So a user who deleted the only copy that they saw, in that very moment, sees the mail again.
  That record is on one disk, so if both have been replaced before the late one turns up, its deletion stands.
- **Test:** the tests marked `Bug E9` in `merge`, and the seed in `lab/sim`.
- **Attack:** four things broke, and are fixed (the tests marked `Bug E9`). Two lost the mail: a replaced machine's deletion that came in mid-rebuild, and an earlier line of the peer's that carried our own drop back, ahead of its rescue.
  Two revived it: a late disk's deletions of both copies, if they came in two parts; and a deletion on any later disk, which had long had the drop. An older build marks no deletion as its own, so there the double is kept.
  Those four were then only read, beside 18,000 seeds and E11's imports, and nothing more was found.
