# FL12: a renamed guest on another pair was listed under their old name

**Fixed.**

- **Found by:** an independent test of fleets.
- **Showed:** GETACL had the old name, and DELETEACL for the new one said "try again" for ever.
- **Cause:** `Identifier` knew only this pair's accounts.
- **Fix:** It asks the directory for the key's present name, and shows `former:` if that is another's, or the directory is away. `former:KEY` always names an entry.
- **Cost:** One to three reads of the directory for each entry whose account is not on the pair. In an outage such an entry goes only by `former:KEY`, even if it was never renamed.
- **Test:** `TestAGuestOnAnotherPairGoesByItsPresentName`, `TestNoGuestIsListedByAnOldNameWhileTheDirectoryIsAway`.
