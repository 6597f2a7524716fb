# K318: discarded mail deferred other users' mail

**Fixed.**

- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Showed:** a script discarded 6 MB a second on a side with a budget of 100 MiB, and another user's deliveries got 452.
- **Cause:** discarded mail is kept as deleted mail, which began to give way at 75%. Room comes back only after one to three passes of collection, each with its grace of 3 s.
- **Fix:** if mail is being deleted as it comes, fast enough to fill the disk within 12 s, as much gives way as has come (deleted/inflow.go). That spares each bin that is under a quarter of the largest.
- **A wrong guess:** without that quarter the level sank by rounding, and took a modest account's mail too.
- **Left:** a flood that fills all the free room within some 5 s is still deferred.
- **Test:** `TestMailThatIsDeletedAsFastAsItComesDefersNoOther`.
