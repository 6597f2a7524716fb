# R11: a delivery that is crossing at the cut gets three UIDs

**Open.** There is a cure, and it is worse than the bug.

- **Showed:** the follower took a message, the leader stored and numbered it, and the verdict was lost. Each side showed it under its own UID, and the join gave it a third.
- **Cause:** the 250 is given before the UID is agreed, so the leader must show a message whose UID the follower may not know.
- **Fix:** none was built. Once both have shown different UIDs, a third is forced, so one side must hide the message while apart. It can't be the side that took it, which must show its own mail. So the other shows it only if it knows that both have the same UID. Some word of that is always the last, and can be lost, so either the 250 waits until the other side knows, or a crash hides acknowledged mail on the survivor. [We had said](../three-uids.md) that no protocol avoids three UIDs. This one does.
- **Cost:** it would add a round trip and a sync to each delivery. Mail acknowledged beside a peer that lags, or that the side had shown already, would be hidden on the survivor for a whole outage though it is on that disk. Hiding mail for hours is worse than one more UID.
- **Test:** `TestBugR11...`, expected to fail.
- **Left:** all of it. Only a client that reads that message on both sides during the partition sees all three.
