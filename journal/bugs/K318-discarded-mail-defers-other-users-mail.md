# K318: discarded mail defers other users' mail

**Open.** Rank 3.

- **You see:** Some deliveries get 452.
- **When:** A script discards megabytes a second on a side with little room.
- **What to do:** Nothing: the MTA tries again.
- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Cause:** discarded mail is kept as deleted mail, and gives way more slowly than it comes. It begins to at 75%, and room comes back only after one to three passes of collection, each with its grace of 3 s.
- **Tried, and taken out:** to let it give way below 75% while the store and the bins both grow fast enough to fill the disk in 12 s. The script held. But an independent test had one user's EXPUNGE meet another's large delivery, and 44 of 60 deleted messages were dropped at 9%.
  A finer trigger would still drop what is promised for 14 days, to spare a 452.
- **A lead:** have a delivery wait some seconds for the room that is on its way.
- **Test:** its script in test/known, which is expected to fail.
