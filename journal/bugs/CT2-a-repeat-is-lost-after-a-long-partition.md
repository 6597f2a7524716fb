# CT2: a repeat was lost if the sides were apart for over a retry window

**Fixed.** It was in 1.1.0, and in part in 1.2.0.

- **Found by:** an independent reading of the tests that had changed since 1.1.0.
- **Showed:** apart, side a took mail, and the user deleted it. Over a retry window (7 days) later, still apart, b acknowledged the same bytes from the same sender. When they met, no copy was left. With no deletion the two became one.
- **Cause:** both had one identity, and facts with one identity merged whatever their dates.
- **Fix in 1.2.0:** a delivery's tombstone keeps its date. If the dates and the servers' ages both say that they are two, the one that the merge would swallow is [filed anew](../one-delivery-one-identity.md#two-deliveries-under-one-identity).
  But an age stands still while its server is down, so a long outage still lost the repeat.
- **Fix:** [the pair's time](../repeats-in-doubt.md) confirms the dates too. If nothing does, the message waits in quarantine.
- **Cost:** a few bytes for each delivery. A repeat that is filed anew gets a new UID and UIDL. A retry beside a clock that is a week wrong leaves a spare in quarantine.
- **Not told apart:** a repeat whose date is within a window of the first's, as a clock was slow. Nothing then says that it is no retry.
- **Test:** those marked `Bug CT2` in `merge`, and the simulator's `longPartition` and `repeatAfterOutage`.
