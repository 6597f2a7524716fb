# CL12: every LIST waited 15 s for each other account that could not be served

**Fixed.**

- **Found by:** an independent test of IMAP.
- **Showed:** with the public account half imported and the peer down, a LIST took 15 or 30 s.
- **Cause:** each host was waited for as long as the user's own account would be.
- **Fix:** a host gets 2 s, and after one has been given up the others get 0.1 s each. The list says that it is incomplete. DELETE and SUBSCRIBE of a name that such a list lacks get `UNAVAILABLE`, and not "no such folder".
- **Cost:** a host that is merely slow is left out of a list sooner.
- **Test:** `TestAListGoesOnWithoutAHostThatCannotBeServed`.
