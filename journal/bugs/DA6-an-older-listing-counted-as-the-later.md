# DA6: after a restart in an outage, an older listing counted as the later one

**Fixed.** Rank 3. The fix for CN7 had brought it.

- **Found by:** an independent test of the fixes to accounts.
- **Showed:** An account that was enabled and disabled again, each while one side was down, logged in.
- **Cause:** Only a listing that changed the file was noted.
- **Fix:** So is the first after a start, and one each minute.
- **Test:** `TestTheFirstListingIsNotedThoughItChangesNothing`.
