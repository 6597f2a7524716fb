# EC4: while etcd was away, a guest on another pair could not be revoked by name

**Fixed.** Rank 3. FL12's second fix had brought it.

- **Found by:** an independent test of the fixes to accounts and fleets.
- **Showed:** DELETEACL got `NO [UNAVAILABLE]`.
- **Cause:** The entry went only by `former:KEY`.
- **Fix:** A revocation of a name that can't be looked up here takes the `former:` entry whose key was made for that name.
- **Cost:** It does so too if that name is somebody else's by now, on another pair or on hold.
- **Test:** `TestNoGuestIsListedByAnOldNameWhileTheDirectoryIsAway`.
