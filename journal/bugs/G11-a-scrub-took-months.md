# G11: a scrub of a large store took months

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** by arithmetic, 55 days for 40 TB and then 7 of rest, where the manual said once a week.
- **Cause:** the pace was a constant, and `scrub_interval` was the pause after a pass.
- **Fix:** a pass follows a timetable, and the interval counts from its start. See [the upkeep of a large store](../upkeep-of-a-large-store.md).
- **Test:** `TestTheScrubEndsOnceInEachInterval` (`stories`).
