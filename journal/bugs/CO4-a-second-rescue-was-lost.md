# CO4: mail that was sent again was not rescued, if its first copy had been

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** a move and a deletion crossed twice, for the same bytes, a retry window apart. The second message was in no folder.
- **Cause:** the first tombstone had been pruned, so the repeat took its identity, and the first rescued copy passed for the second. Both also had one UIDL.
- **Fix:** a rescued copy keeps its original's identity taken.
- **Cost:** two more lookups for each delivery.
- **Test:** `TestARepeatOfRescuedMailIsRescuedToo`.
- **Left:** a repeat that 1.1.0 filed keeps the identity that it took.
