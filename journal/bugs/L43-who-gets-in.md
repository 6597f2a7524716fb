# L43: Dovecot's locks, ID tokens and a proxy's loopback let people in, and mixed crypt hashes kept them out

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** Lines with `fail`, `noauthenticate` or `allow_real_nets` logged in, and so did an ID token. A client on a proxy's own loopback passed `allow`. `{SHA512-CRYPT}$1$...` never matched.
- **Cause:** Unknown fields counted as harmless, nothing looked at a token's kind, only the named client's address was tested, and a scheme's name was taken to fix its algorithm.
- **Fix:** Such a field makes a bad line. The marks of an ID token refuse it. A client is local only if its proxy is too. The schemes that Dovecot hands to crypt(3) go by their data.
- **An ID token with no such mark** still passed unless `scope` was set. A token now needs a mark of an access token (`TestATokenNeedsAMarkOfAnAccessToken`). RFC 9068's `at+jwt` alone would shut out the providers that don't write it, so a scope will do.
- **Test:** `TestALineLetsInWhomItDoesInDovecot` and `TestTokensOfAnOpenIDProvider` in test/accounts; `TestLoopbackInAProxyHeaderIsOnTheProxysMachine`.
