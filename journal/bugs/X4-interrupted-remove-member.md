# X4: an interrupted `--remove-member` left the member in, and could not be repeated

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** He was no longer listed, and went on logging in.
- **Cause:** The members' passwords, which logins go by, were changed in a second write.
- **Fix:** One write changes both. A run that finds him no member gathers the passwords too, which repairs what an earlier release left.
- **Cost:** `account set` reads each member.
- **Test:** `TestAMemberWhoIsNoLongerListedCanNotLogIn`.
- **Attack:** Held, with real processes; see [the check](../checks/attack-names.md#with-real-processes).
