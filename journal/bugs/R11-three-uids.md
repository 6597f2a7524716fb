# R11: a delivery that is crossing at the cut gets three UIDs

**A limit.** [The manual](../../docs/limits.md#2-both-sides-serving-while-apart) states it, by the proof below. It goes for mail that crosses a bad network too.
It breaks B11, and the "once" of [promise 3](../../docs/promises.md), only for a client that uses both sides while they are apart. Each side shows one new UID, which is what D9 of [the list](../checks/PROMISES.md) allows. Every cure breaks a promise or slows every delivery.

- **Found by:** the review of 101206c.
- **Showed:** the follower took a message, the leader stored and numbered it, and the verdict was lost. Each side showed it under its own UID, and the join gave it a third.
- **Cause:** a message's fact crosses before its UID does. Once the sides have shown two UIDs, the join can keep neither: each is missing on one side, and is below a UIDNEXT that a client has seen (B6).
- **Why only three cures are possible:** ask what each side would show if it were cut off now. The side that took the mail would show it (B9, D14), at first under a UID of its own.
  Neither side's answer changes but by its own steps, so they never change at once, and a cut can come between any two steps. Either the taker's first UID stands (1), or it changes, and at that step the other side must be showing nothing: it has the message and hides it (2), or has yet to store it (3).
  1. *The fact carries its UID.* The leader must refuse that if it has shown a higher UIDNEXT (B6), which it has whenever it took mail meanwhile. So this cures a quiet folder only. And each change of side wastes a block of 1,024 UIDs, by which 101206c issues too.
  2. *The leader hides the mail until its verdict is acknowledged.* D14 says that a side which is alone shows all that it can serve. If the follower dies with that acknowledgement unsent, mail that has had its 250, or has been read, is hidden for the whole outage, and gets a new UID though it was on both disks (D9).
  3. *The leader reserves the UID, and stores the fact only once the follower has stored that.* This breaks no promise. But half of all mail would stay on one disk for another round trip and two more syncs, and its 250 would wait as long, out of the 250 ms after which it is given from one disk. That buys a rare second download with a wider window of loss. It would also reverse the order of a round, on which rebuilds and joins rest.
- **Tried:** the second. The message got one new UID. But 20 of 300 simulator seeds failed, 13 of them for acknowledged mail that was not shown, and so did the tests of P3, K1 and O1. The other two were not built.
- **Also tried:** [a join that keeps the higher of a message's two UIDs](R11-keeping-the-higher-uid.patch), which would cost no round trip. Both cases then hold. But 3 of the first 300 seeds fail:
  in 101 and 148 a client that follows UIDNEXT never gets the message, and in 58 it appears below a UIDNEXT that had been shown. That is worse than a third download.
- **Cost:** none. [N9](N9-three-uids-behind-a-backlog.md)'s drafts don't narrow it, as this verdict is one small message already.
- **Test:** `TestADeliveryThatIsCrossingAtTheCutGetsTwoNewUIDsAtMost`.
- **Left:** all of it. Such a client fetches the message three times where it would have twice, and never gets a wrong one.
