# F8: a renamed account whose line lost its `key=` had mail filed under an orphan key

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** 250s for up to 250 ms, and no mail in the inbox.
- **Cause:** A lookup took the new file's line with the old file's review.
- **Fix:** A line counts only once a review has seen that name with that key; a lookup makes the review if need be. That also covers a line that comes back, and a start.
- **Cost:** The first delivery to a new line, and those just after a start, wait for a review of the file.
- **Test:** the tests marked `Bug F8`.
- **Attack:** Held, with real processes; see [the check](../checks/attack-names.md#with-real-processes).
