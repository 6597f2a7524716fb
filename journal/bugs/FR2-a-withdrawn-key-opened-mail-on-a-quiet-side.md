# FR2: a signing key that the provider had withdrawn still opened mail on a quiet side

**Fixed.** Rank 2.

- **Found by:** an independent test of OAuth, on real processes.
- **Showed:** a new token, signed with a key that had been withdrawn for 11 minutes, logged in. A side with no token logins would have believed that key for weeks.
- **Cause:** keys that were over ten minutes old were fetched again in the background, and judged the login that had set that off.
- **Fix:** that login waits for the fetch. The old keys serve only if it fails, and then for a minute without a wait.
- **Cost:** one login in ten minutes takes two requests to the provider. Beside one that hangs, it takes 5 s.
- **Test:** `TestOldKeysAreBelievedOnlyWhileTheProviderIsAway`.
