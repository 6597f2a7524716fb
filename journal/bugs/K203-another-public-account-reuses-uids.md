# K203: another public account shows other messages under the same UIDs

**Open.** Rank 2. No fix has been tried.

- **You see:** Clients show the wrong mail in a public folder.
- **When:** `sharing.public` was pointed at another account.
- **What to do:** Rename the account instead. If it is too late, have clients fetch those folders again.
- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Cause:** folders that two accounts make within one second can have one UIDVALIDITY, and nothing remembers which account was public.
- **A lead:** remember the public account's key, and refuse a change or give new UIDVALIDITYs.
- **Test:** its script in test/known, which is expected to fail.
