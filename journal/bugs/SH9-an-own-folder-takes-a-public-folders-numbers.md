# SH9: a user's own folder takes the name and the numbers of a public folder whose account has been removed

**Open.** Rank 2. No fix has been tried.

- **You see:** A client shows the wrong mail in a folder under `Public/`.
- **When:** The public account was removed, and the user made a folder of the same name.
- **What to do:** Rename that folder.
- **Found by:** [an independent test of shared folders](../checks/shared-folders-and-sieve-under-faults.md).
- **Cause:** `ownerIn` (internal/frontend/namespace/namespace.go) takes `Public/...` for the user's own name whenever the public account is not here, and a pair's accounts count UIDVALIDITYs from one base.
- **A lead:** refuse new own folders under `Public/` while `sharing.public` is set. Or give folders with such names UIDVALIDITYs from the clock.
- **Test:** its script in test/known, which is expected to fail.
