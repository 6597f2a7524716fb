# UP3: a deleted folder with a subfolder failed every import of its account

**Fixed.**

- **Found by:** an independent test of imports.
- **Showed:** `Work: NO Mailbox doesn't exist`, in every run. As a folder had failed, none was deleted, so a renamed one was doubled.
- **Cause:** Dovecot lists such a name of a Maildir without `\Noselect`.
- **Fix:** a name that has others below it is opened first. If the source says that it doesn't exist, it counts as absent, and its mail is saved before it is deleted here.
- **Cost:** one more EXAMINE for each parent.
- **Test:** `TestAnImportPassesOverADeletedParentThatIsStillListed`.
