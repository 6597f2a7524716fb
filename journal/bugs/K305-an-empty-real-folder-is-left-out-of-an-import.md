# K305: an import leaves out a real, empty folder with `\Flagged`

**Open.** Rank 3. No fix has been tried.

- **You see:** An import calls a real folder virtual, and leaves it out.
- **When:** It is empty, and has the special use `\Flagged`.
- **What to do:** Create it by hand.
- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Cause:** not traced. The rule that finds virtual folders is in internal/ops/imapimport/virtual.go.
- **A lead:** take no empty folder for a virtual one by its special use alone.
- **Test:** its script in test/known, which is expected to fail.
