# GK5: without a token, status names an account that has no domain

**Open.** Rank 3. No fix has been tried.

- **You see:** Status shows an account's name to those without a token.
- **When:** The name has no domain, and the account has a wide gap in UIDs.
- **What to do:** Close the gap, or keep strangers from the admin port.
- **Found by:** an independent test of the guards that were new in 1.3.0.
- **Cause:** `uidFindings` (server/uids.go) puts names in a finding's text. `withoutNames` (admin/viewer.go) takes out only words with an "@". By reading, it leaves folders' names too.
- **A lead:** keep names in fields of their own, as `NearLimit` does. It is AC13's mistake in a new place.
- **Test:** its script in test/known, which is expected to fail.
