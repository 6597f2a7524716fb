# WP1: in an outage, large STOREs on the same messages cost the square of their number

**Open.** Rank 3. No fix has been tried.

- **You see:** A catch-up takes minutes.
- **When:** During the outage, a client set and cleared a flag on the same 65 or more messages, hundreds of times.
- **What to do:** Wait.
- **Found by:** an independent test of the write path and storage.
- **Cause:** by reading: `Pages.applyChange` (ledger/page.go) adds a version to the message for each range that is still in the log. To spell out one range, `loadRange` decodes every record with all its versions.
- **A lead:** make no range for a message that has more than a few such versions, or none while the sides are apart.
- **Test:** its script in test/known, which is expected to fail.
