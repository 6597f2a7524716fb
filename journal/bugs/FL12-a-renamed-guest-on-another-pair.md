# FL12: a renamed guest on another pair was listed under their old name

**Partly fixed.** While the directory is away, the list still has the name in the key.

- **Found by:** an independent test of fleets.
- **Showed:** GETACL had the old name, and DELETEACL for the new one said "try again" for ever.
- **Cause:** `Identifier` knew only this pair's accounts.
- **Fix:** It asks the directory for the key's present name, and shows `former:` if that is another's. `former:KEY` always names an entry.
- **Cost:** One to three reads of the directory for each entry whose account is not on the pair.
- **Test:** `TestAGuestOnAnotherPairGoesByItsPresentName`.
