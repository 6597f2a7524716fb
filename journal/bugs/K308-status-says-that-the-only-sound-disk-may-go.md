# K308: in a rebuild, status says that the only sound disk "keeps every UID"

**Open.** Rank 2. No fix has been tried.

- **You see:** Status says that a new disk here "keeps every UID", though it would lose mail.
- **When:** The peer is being rebuilt.
- **What to do:** Replace no disk until the pair is safe.
- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Cause:** the row in internal/ops/status/text.go.
- **A lead:** say "would lose mail" while any is on this disk only.
- **Test:** its script in test/known, which is expected to fail.
