# CN7: after a restart in a database's outage, a linked side took an old password

**Fixed.** Rank 2.

- **Found by:** an independent test of logins and connectors.
- **Showed:** Side a listed a new password while b was down, and was restarted once the database had gone. Back and linked, b took the old one.
- **Cause:** The time of the last listing was only in memory, so neither line was known to be the later.
- **Fix:** A listing that changes the file notes its time in `<witness>.listed`.
- **Weighed:** To put off logins wherever the lines differ. That also shuts the owner out of the side that is right.
- **Test:** `TestTheLaterListingCountsAfterARestartInAnOutage`.
