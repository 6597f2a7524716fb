# CT2: a repeat was lost if the sides were apart for over a retry window

**Fixed.** It is in 1.1.0 too.

- **Found by:** an independent reading of the tests that had changed since 1.1.0.
- **Showed:** apart, side a took mail, and the user deleted it. Over a retry window (7 days) later, still apart, b acknowledged the same bytes from the same sender. When they met, no copy was left. With no deletion the two became one.
- **Cause:** both had one identity, and facts with one identity merged whatever their dates.
- **Fix:** a delivery's tombstone keeps its date. The side that sees the two meet [files anew](../one-delivery-one-identity.md#two-deliveries-under-one-identity) the one that the merge would swallow.
- **Cost:** a few bytes in each delivery's tombstone. That message gets a new UID and UIDL. If neither was deleted, the other has the flags of both.
- **Test:** `TestARepeatOnASideThatNeverHeardOfTheFirstIsNewMail`, and the simulator's `longPartition`.
- **Still one message:** if the first side ran for less than a window between the two, as on a linked pair; if a clock is wrong, or the second side was down, for longer than the repeat came after the window; or if 1.1.0 made the tombstone.
