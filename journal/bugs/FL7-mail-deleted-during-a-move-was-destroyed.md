# FL7: mail that was deleted during a move was destroyed

**Fixed.**

- **Found by:** an independent test of fleets.
- **Showed:** about two in three of the messages that a user deleted during a move were kept nowhere, even under a hold.
- **Cause:** a pass sent such a message twice, live and as deleted. The new pair passed over the second, and waited for a deletion that a move never bins.
- **Fix:** a move's copy takes the record even if the message is still live there. The old pair also reads its bins before the snapshot, which a new pair with 1.1.0 needs. Under a hold, the freeze checks that each new side keeps as many deleted messages as were read.
- **Cost:** none measured. The freeze compares counts, as comparing records reads every body.
- **Test:** `TestMailThatIsDeletedDuringAMoveIsKept`.
