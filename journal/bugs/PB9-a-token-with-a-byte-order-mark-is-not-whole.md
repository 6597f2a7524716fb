# PB9: a token with a byte order mark is "not a whole token"

**Open.** Rank 3. No fix has been tried.

- **You see:** `host join` says "not a whole token".
- **When:** The file has a byte order mark, or spaces around its line breaks.
- **What to do:** Take those out.
- **Found by:** an independent test of other projects' bug reports against this one.
- **Cause:** `hostJoinCommand.Run` uses `os.ReadFile`, and not `textfile.Read`.
- **A lead:** use that, for standard input too.
- **Test:** its script in test/known, which is expected to fail.
