# E2: a restored disk's flag change is skipped, though the peer never had it

**Open.**

- **Showed:** simulator seed 410046668. While apart, a sets `\Deleted` (line 5 of its log), is backed up, and expunges. Its log crosses through line 9, which is short of the expunge. It is then put back to the backup, and hands line 5 over. The message ends without the flag.
- **Cause:** the server, and not M4's rule. `Outbox` leaves out the lines of a message that has since been deleted, as the tombstone will follow. The peer still notes the epoch as heard through line 9, so `merge` skips line 5 when the old disk offers it. By the code, any flag can go this way. The message stays.
- **Fix:** none was tried, for want of time. A lead: merge the flags of a late line that counts as heard, if its message is alive here. But a move between pairs drops the flags' stamps, so an old disk's flags could then come back.
- **Cost:** none.
- **Test:** `TestBugE2...` (`lab/sim`), expected to fail. It plays the seed, so a change to the simulator can hide the bug from it.
