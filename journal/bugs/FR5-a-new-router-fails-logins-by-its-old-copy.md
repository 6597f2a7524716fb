# FR5: a router that replaces another fails logins by its old copy

**Open.** Rank 3. No fix has been tried.

- **You see:** A few logins get `NO [UNAVAILABLE]` as a router is replaced.
- **When:** Their accounts have moved in the last minute.
- **What to do:** Try again.
- **Found by:** [an independent test of a healing fleet](../checks/record-of-a-healing-fleet.md).
- **Cause:** `routeCommand.Run` opens the shared ports before `Atlas.Run` has begun, and the cache of places is saved only once a minute.
- **A lead:** a successor should catch up with the directory, or give that a second or two, before it accepts. It should also read what the old router saves as it ends.
- **Test:** its script in test/known, which is expected to fail.
