# K318: discarded mail defers other users' mail

**Open.** Rank 3. No fix has been tried.

- **You see:** Some deliveries get 452.
- **When:** A script discards megabytes a second on a side with little room.
- **What to do:** Nothing: the MTA tries again.
- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Cause:** discarded mail is kept as deleted mail, and gives way more slowly than it comes. That was not traced further.
- **A lead:** let deleted mail give way sooner while it grows fast.
- **Test:** its script in test/known, which is expected to fail.
