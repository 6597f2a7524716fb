# K282: `pair remove --gone` gives up a held account while a side runs

**Open.** Rank 2. No fix has been tried.

- **You see:** A removed account that is under a legal hold is forgotten, with no word.
- **When:** `pair remove --gone` is run while one side is down, and the other runs.
- **What to do:** Give `--gone` only if both sides are lost.
- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Cause:** `checkHasNoMail` (internal/fleet/directory/pair.go) takes a lone side's silence for a lost pair.
- **A lead:** let that side refuse.
- **Test:** its script in test/known, which is expected to fail.
