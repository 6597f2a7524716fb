# SM4: One side kept the date of another attempt, whose move had ended where it began

**Fixed.** It is what [KN12](KN12-a-retried-messages-date-changed.md) left.

- **Found by:** the simulator, with seed 4400000619, in which the two ways to rebuild differed. Nobody has shown it on real processes.
- **Showed:** both sides took one delivery, 2 s apart. On one, a client moved it from INBOX to INBOX, and that disk turned up late. The follower's record then had that disk's date, and its entry the other. So a later MOVE could change INTERNALDATE.
- **Cause:** a fact that a client has moved brings its date along, for the entry that it is about to get. This one got none, as it was where the pair showed it. Only the leader put the date right.
- **Fix:** a move that ends in a folder which still shows the message leaves that entry's date.
- **Second fix:** seed 8200048740 had the other attempt moved in a twin of the folder, which was then poured into the one that showed it. So any record that comes to a folder which shows it now takes that entry's date.
- **Cost:** none.
- **Test:** `TestAnAttemptThatWasMovedAwayAndBackLeavesTheShownDate`, `TestAnAttemptThatIsPouredBackLeavesTheShownDate`.
