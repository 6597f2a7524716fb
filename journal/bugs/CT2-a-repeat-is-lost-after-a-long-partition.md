# CT2: a repeat was lost if the sides were apart for over a retry window

**Partly fixed.** A long outage or a wrong clock can still lose such a repeat. It is in 1.1.0 too.

- **Found by:** an independent reading of the tests that had changed since 1.1.0.
- **Showed:** apart, side a took mail, and the user deleted it. Over a retry window (7 days) later, still apart, b acknowledged the same bytes from the same sender. When they met, no copy was left. With no deletion the two became one.
- **Cause:** both had one identity, and facts with one identity merged whatever their dates.
- **Fix:** a delivery's tombstone keeps its date. The side that sees the two meet [files anew](../one-delivery-one-identity.md#two-deliveries-under-one-identity) the one that the merge would swallow.
- **Cost:** a few bytes in each delivery's tombstone. That message gets a new UID and UIDL. If neither was deleted, the other has the flags of both.
- **Test:** `TestARepeatOnASideThatNeverHeardOfTheFirstIsNewMail`, and the simulator's `longPartition`.
- **A tombstone of 1.1.0** has no date, and at first swallowed the repeat as before. The ages now decide for it. Without a limit that brought deleted mail back: from an old disk after a move
  between pairs, and all of it on a machine whose clock had stood still. So it holds only for mail that this side has taken since the sides last agreed. The tests are `TestATombstoneWithNoDate...`.

## What is left
The two are still one message if the first side ran for less than a window between them, or if a clock is wrong, or the second side was down, for longer than the repeat came after the window.
If the first was deleted, the repeat is then lost. Each case takes a week apart, a first delivery that never crossed, and a repeat that is the same byte for byte, `Received` lines too.

A double is better than a loss, so we tried looser rules. Each has a twin, in which the records are the same and the second delivery is a retry.

| rule | cures | what came of it |
| --- | --- | --- |
| The dates alone. | Both outages. | 36 of 600 seeds failed. One wrong clock is enough to double a retry, or to bring it back after its deletion. |
| Dates and ages, with nothing to spare. | The second side's outage. | 4 of 600 seeds failed. That takes a wrong clock and an outage. |
| The dates, if the second side had been apart for a window by its own age. | Both outages. | Not built, and the next to try. Both sides must decide alike, so the fact would have to carry that time. It errs only with a wrong clock after a week apart. |

A retry on the other side follows many a failover, and a clock can be years out after a boot. So the first two would do harm more often than the bug.
