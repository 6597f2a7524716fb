# K112: a machine that is replaced between two imports renumbers the later mail

**Open.** Rank 2. No fix has been tried.

- **You see:** Imported mail gets other UIDs than at its source.
- **When:** A machine was lost after an earlier import without `--more`.
- **What to do:** Give `--more` to all runs but the last.
- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Cause:** without `--more` an imported account jumps after a loss like any other, though no client has come.
- **A lead:** treat each run as `--more` until the account has mail or a login of its own.
- **Test:** its script in test/known, which is expected to fail.
