# X9: A stranger could make an old LDAP password work

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** After 720 logins for unknown names, the previous password opened the mailbox while LDAP was up.
- **Cause:** Any failed question counted as an outage, even one that had only waited for a place behind other clients'.
- **Fix:** The remembered password counts only once the server's own probe, which takes no such place, has failed too. Otherwise the login is told to try again.
- **Cost:** The first logins after LDAP hangs wait up to 4 s, where they waited 2. None is refused.
- **Test:** the tests marked `Bug X9` in test/accounts; `TestTheDatabaseHangsAndDiesUnderLoad` is unchanged.
- **Attack:** With `bind_dn` locked or its password changed, the probe failed, LDAP counted as away, and an old password worked although LDAP would refuse it. A stranger can cause that where wrong passwords lock an entry. Such a server is now asked all the same (tested against slapd).
- **Second attack:** The same with a server that refuses only searches, for one of its limits. Fixed in the same way.
