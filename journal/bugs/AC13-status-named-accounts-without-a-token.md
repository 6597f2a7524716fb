# AC13: `/api/status` named accounts to a caller with no token

**Fixed.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** The reason for a refused link had two names in it.
- **Cause:** Only fields that are names were blanked, and no error's text.
- **Fix:** Such a caller gets only the fixed part of that reason, and no address in any other error.
- **Test:** `TestAnErrorNamesNobodyToACallerWithNoToken`.
