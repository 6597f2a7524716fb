# Q40: a server that could write the account file could not rewrite it

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** with root as the file's owner (0660) or as its group (0600), a side carried out none of its peer's commands.
- **Cause:** the new file was given the old one's owner and group, which only root may do. The unit also filtered `chown` out.
- **Fix:** each is kept if it can be. Otherwise it becomes the writer's, if nobody loses or gains access: it was root's, the owner is in the group, or the group had no rights. Any other case is refused, with the remedy. The unit allows `@chown`, which was not run under systemd.
- **Not chosen:** to write in place keeps every owner, but a crash or a full disk then leaves half a file.
- **Foreseen:** `config check` makes a trial beside the file, as the data folder's owner, if it runs as that user or as root. A failure is a note, with exit 0, as a site may keep the file read-only on purpose (`TestConfigCheckTellsOfAnAccountFile...`).
- **Test:** `TestAUserRewritesAFileThatItMayWriteButNotGiveAway` (`auth`).
