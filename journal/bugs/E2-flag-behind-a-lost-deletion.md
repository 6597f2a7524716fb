# E2: a restored disk's flag change was skipped, though the peer never had it

**Fixed.**

- **Showed:** simulator seed 410046668. While apart, a sets a flag (line 5 of its log), is backed up, and expunges. Its log crosses through line 9, which is short of the expunge. It is then put back to the backup, and hands line 5 over. The message ended without the flag.
- **Cause:** `Outbox` leaves out the lines of a message that has since been deleted, as the tombstone will follow. The peer still notes the epoch as heard through line 9, so it skipped line 5.
- **Fix:** an old disk's or a replaced machine's line that counts as heard still gives its flags to a message that is alive here. Their stamps decide, and a `\Deleted` stays behind a later move.
  A message that arrived after the old disk's is left alone: it is a repeat, or has been on another pair, which drops the stamps.
- **Cost:** a read for each such line that has flags.
- **Test:** `TestBugE2...` in `merge`, which need no seed, and the seed itself in `lab/sim`.
