# E2: a restored disk's flag change was skipped, though the peer never had it

**Partly fixed.**

- **Showed:** simulator seed 410046668. While apart, a sets a flag (line 5 of its log), is backed up, and expunges. Its log crosses through line 9, which is short of the expunge. It is then put back to the backup, and hands line 5 over. The message ended without the flag.
- **Cause:** `Outbox` leaves out the lines of a message that has since been deleted, as the tombstone will follow. The peer still notes the epoch as heard through line 9, so it skipped line 5.
- **Fix:** an old disk's or a replaced machine's line that counts as heard still gives its flags to a message that is alive here. Their stamps decide, and a `\Deleted` stays behind a later move.
  A message that arrived after the old disk's is left alone: it is a repeat, or has been on another pair, which drops the stamps.
- **Cost:** a read for each such line that has flags.
- **Test:** `TestBugE2...` in `merge`, which need no seed, and the seed itself in `lab/sim`.
- **Left:** the line that was left out may be the message's creation. If a client had only deleted it, it rightly stays deleted. But if it was copied first, and the disk is lost when the log has crossed
  to between its creation and the copy, a backup that holds it doesn't bring it back. `TestBugE2...ForItsCopy` is expected to fail. It was found late, and no fix was built.
  The peer can't tell such a line from one whose tombstone it has pruned. A lead: send the copy at its original's line, or have the peer note the hole until the deletion comes, and pass that on in a rebuild.
