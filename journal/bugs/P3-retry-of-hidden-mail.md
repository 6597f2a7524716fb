# P3: a side went on hiding mail for which it had just given a 250

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** the MTA's retry brought the body, and the message stayed hidden until the link was back.
- **Cause:** a withdrawn message got its next UID only from the join.
- **Fix:** a retry makes it due for a UID at once.
- **Cost:** [Y4](Y4-second-renumbering.md).
- **Test:** `TestASideShowsMailThatItHasAcknowledgedThoughItHadHiddenIt` (`stories`).
- **Attack:** nothing was found, by reading and by repeating its tests; see [the check](../checks/attack-clients.md).
