# TB1: one restart in an outage put the pair's UIDs beyond a replaced machine's jump

**A limit.** It is left only without a third machine, and only if the replacement jumped wide too: see [the manual](../../docs/runbook/replace-a-disk.md#if-the-pair-goes-back-to-a-replaced-machine).
With two servers the returning machine is the same whatever the lost ones did, so any finite jump can be outrun. A [registrar](../the-registrar.md) knows that it was replaced (`TestTheRegistrarKnowsAMachineThatWasReplaced`).

- **Found by:** an independent test of the fix of [limit3](limit3-a-rolled-back-machine-reused-a-uid.md), which caused it. 1.1.0 holds.
- **Promise:** replace-a-disk.md, "If the pair goes back to a replaced machine", says that a day and an hour are enough after a day.
- **Showed:** machine b fails. Side a is restarted while alone, and a client sees new mail. b is replaced. Both machines are lost, and the first b meets a new a. New mail got UID 33,649,665, though clients had seen 33,665,028 under that UIDVALIDITY. So they missed it.
- **Cause:** `skipUnheard` added `ExtraAfter(t)` at the restart, and the rebuild's jump added it again. The first machine adds it only once.
- **Fix:** a folder stores how far it has skipped since its last agreed verdict, and a jump takes that off its extra (`takeSkipped`). The whole jumps, which clear what the lost disk has shown, are never shortened. A folder that has not skipped jumps as before.
- **Cost:** one field in a folder's record. A record without it jumps the full distance.
- **Test:** `TestAJumpCountsOnlyAnUnagreedSkipTowardsItsExtra`.

## What is left
A skip in an outage after the replacement uses UIDs that the first machine knows nothing of. With b replaced after 128 s, and a restarted 60 s into a later outage,
the first b gave UID 33,883,138 where clients had seen 33,945,601. That story holds without the restart, and on 1.1.0. By the formula, a start after two minutes without the peer uses all the room in the runbook's table.

| option | verdict |
| --- | --- |
| Take `Unagreed` off the jump, with no new field. | Not built. It also counts real mail, so it would shorten jumps that no skip came before. |
| Let the returning machine allow for later skips. | Not built. It can't know how many there were, and each may be 4 million. |
| Undo the skip. | No, as limit3 is worse. That takes one rollback with the peer out of reach, and the very next message gets a UID that clients know as another's. This takes a replacement, a start without the peer, the loss of both machines and the first one's return. Clients then miss new mail until they fetch the folder again, which the runbook tells the operator to have them do. |
