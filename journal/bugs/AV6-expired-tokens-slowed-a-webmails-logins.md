# AV6: a few expired tokens slowed all of a webmail server's logins

**Fixed.** No release had it.

- **Found by:** an independent test of the fix of FD5, on real processes.
- **Showed:** after six refused tokens with no name, a router let one login a second through from that address.
- **Cause:** its throttle took all such tokens for one name's, over the whole fleet.
- **Fix:** a router counts only passwords. A token can't be guessed, and each server still counts those.
- **Test:** `TestARouterSlowsNoTokenForOthersThatHaveExpired`.
