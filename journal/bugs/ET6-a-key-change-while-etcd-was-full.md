# ET6: a change of a pair's key while etcd was full shut all logins out

**Fixed.**

- **Found by:** an independent test of a fleet whose etcd has three members, TLS and roles.
- **Showed:** status said OK at each step, and then the router trusted neither side.
- **Cause:** a key that could not be announced was only logged.
- **Fix:** status warns, and says not to go on.
- **Cost:** none.
- **Test:** `TestStatusWarnsOfAKeyThatTheDirectoryHasNotTaken`.
