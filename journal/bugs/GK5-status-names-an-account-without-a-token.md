# GK5: without a token, status names an account that has no domain

**Fixed.**

- **Found by:** an independent test of the guards that were new in 1.3.0.
- **Showed:** after a wide jump, `/api/status` with no token said "INBOX of alice".
- **Cause:** `uidFindings` put names in a finding's text, from which `withoutNames` takes only words with an "@".
- **Fix:** a finding says which part of its text names folders or accounts, and `hideNames` takes that out.
- **Test:** `TestAnErrorNamesNobodyToACallerWithNoToken`.
