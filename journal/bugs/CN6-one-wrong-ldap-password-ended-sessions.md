# CN6: one wrong password ended an LDAP user's sessions, and counted twice

**Partly fixed.** Rank 2. If the entry has no `pwdChangedTime`, the right password after a wrong one still ends the sessions.

- **You see:** An LDAP user's clients all log in again after somebody has given a wrong password.
- **When:** `login_by_bind` is on, and the entry's password is older than the server's password policy.
- **What to do:** Nothing is lost. Setting the password once, even to the same, ends it for that entry.
- **Found by:** an independent test of logins and connectors.
- **Showed:** The entry had no `pwdChangedTime`. A guess ended its sessions, counted twice in LDAP, and made both sides forget the password for an outage.
- **Cause:** The failure changes `entryCSN`, which stood in for the password's date. The changed line then caused a second bind.
- **Fix:** `entryCSN` no longer counts for an entry that has failures noted. A refused bind is not repeated for a new date.
- **Left:** A good bind clears the failures, and that looks like any other change. Clients log in again.
- **Tried:** To ignore `entryCSN` wherever any entry has `pwdChangedTime`. [That failed open](DA4-one-leftover-date-kept-old-sessions.md), and was undone.
- **Weighed:** To remember that an entry has had failures. One side may see them and the other not, and their lines would then differ for good.
  To let a session outlast the clearing of failures. A new password clears them too, and looks the same, so a thief could keep a session by one wrong guess.
  To bind again with each session's password. That keeps passwords in memory, and after a real change each session counts towards LDAP's lock.
- **Test:** `TestAGuessCountsOnceAndEndsNothing`, `TestWhatDatesAnEntrysPassword`.

## A second attempt: ask the server whether it dates passwords
If it does, `entryCSN` can be ignored. OpenLDAP was tried in three ways, each with an entry that had no `pwdChangedTime`:

| ppolicy | the root lists its control | a guess, and then a good bind | a new password |
| --- | --- | --- | --- |
| with a policy | yes | a new `entryCSN` and `modifyTimestamp` | `pwdChangedTime` |
| with no policy | yes | no change | `pwdChangedTime` |
| loaded, but not on the database | yes | no change | a new `entryCSN` and `modifyTimestamp` |

So the control proves nothing, and that rule would fail open as DA4 did. If the guess and the good bind fall between two listings, the first row's entry reads just like the last row's new password.

## A third attempt: let the failures prove it
An entry that has had a `pwdFailureTime` is under a policy, so a new password would date itself. Sessions could then outlast the clearing of failures. After one guess, OpenLDAP gave:

| then | `pwdFailureTime` | `pwdChangedTime` | `entryCSN` | `modifiersName` |
| --- | --- | --- | --- | --- |
| a good bind | gone | none | new | the same |
| the password is replaced, or deleted and added, or set to `!` | gone | set | new | the same |
| the password is deleted | gone | none | new | the same |

So a password that is deleted, which is a usual way to shut somebody out, reads just like a good bind, and a thief could keep a session through it by one guess. Only a `bind_dn` that may search `userPassword` could tell them apart, and sites that bind don't allow that.
To end sessions in doubt costs a login, so it stays.
