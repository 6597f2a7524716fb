# D81: a listing of a bucket could wait for ever

**Fixed.** It was never released.

- **Found by:** reading, in [the attack on the off-site copy](../checks/attack-off-site.md).
- **Showed:** an answer that stalled after its header held up a restore, the follower's start, or its pruning and the renewal of its locks. No alert told of the last two, as nothing had failed.
- **Cause:** every request had a time limit but two: the listing, and the question about the object lock.
- **Fix:** a minute for each. For a listing that is for each page, as 40 TB are thousands of pages.
- **Tests:** `TestAnAnswerThatStallsIsGivenUp`, `TestALongListingIsNotGivenUp` (`internal/ops/backup/target`).
