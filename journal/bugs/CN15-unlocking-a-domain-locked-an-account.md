# CN15: after an upgrade, unlocking a domain locked an account on one side

**Fixed.** Rank 3.

- **Found by:** an independent test of logins and connectors.
- **Showed:** The account had been locked by this release, and unlocked by 1.1.0.
- **Cause:** That unlock left the ruling for a lock by name, which the merge took for one that the domain's command had missed.
- **Fix:** A domain's command ends such a ruling, under its old date, so that a later lock on the other side still wins.
- **Test:** `TestADomainsCommandRevivesNoLockThatWasLifted`.
