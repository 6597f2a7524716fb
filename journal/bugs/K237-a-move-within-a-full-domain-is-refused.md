# K237: a MOVE within a nearly full domain is refused

**Open.** Rank 3. No fix has been tried.

- **You see:** A MOVE between two accounts of one domain gets `NO [OVERQUOTA]`.
- **When:** The domain is nearly at its quota.
- **What to do:** Raise that, or delete mail.
- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Cause:** not traced. The move is refused as a copy would be, though it adds nothing to the domain.
- **A lead:** leave out the domain's quota when both accounts count against it.
- **Test:** its script in test/known, which is expected to fail.
