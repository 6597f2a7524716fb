# CL15: a CATENATE was invited to send a part for which the quota had no room

**Fixed.** Rank 3.

- **Found by:** `TestACatenateClaimsOnlyWhatItsPartsTake`, which failed once in a run of the whole suite, and in none of 490 repeats. The cause is by reading, and that failure's output was not kept.
- **Showed:** another upload came and went between two parts. The client got `+` for the second, and would have been refused only once it had sent it. The old test met that if its server stood still for 100 ms.
- **Cause:** the room was read again only after a wait for the claim.
- **Fix:** it is read for each part, once the claim is held.
- **Cost:** one look at the account's usage for each part, if it has a quota.
- **Test:** `TestACatenateIsNotInvitedToUseRoomThatHasGoneSinceItBegan`, which fails every time without the fix.
