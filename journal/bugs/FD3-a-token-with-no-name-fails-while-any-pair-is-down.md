# FD3: a token with no name fails at random while any pair of the fleet doesn't run

**Fixed.**

- **Found by:** an independent test with clients and connectors.
- **Showed:** with one of two pairs down, about half of the OAuth logins with no name got `NO [UNAVAILABLE]`.
- **Cause:** such a login went to a pair at random, and to no other.
- **Fix:** it goes to any side that is in use, and after a failure to another, up to eight.
- **Test:** `TestATokenWithNoNameGoesToAPairThatRuns`.
