# R14: the healthy side's clients waited for a slow peer's disk, and for ever if its witness hung

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** after over 1,024 changes in an account that the slow side led, a listing on the healthy side took 9 s, or as long as the peer's witness hung.
- **Cause:** a follower asked for the lead only once it had sent all its log, which a full window prevents. And a witness that hung was masked by the bodies that were still being written to the other disk.
- **Fix:** what a full window holds back counts as the leader's delay, so the follower asks for the lead. The witness's write is timed by itself, and at a lease the side [says goodbye](Z12-peer-whose-reads-hang.md).
- **Cost:** more hand-overs on narrow links. A witness that takes 2 s for one write ends the link.
- **Test:** the three tests marked `Bug R14`, and `TestASideLeavesTheLinkWhenOnlyAPartOfItsDisksHangs`.
- **Attack:** held, in five forms of `twinlab scenario slow-disk`.
