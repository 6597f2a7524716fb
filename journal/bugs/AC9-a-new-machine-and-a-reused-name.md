# AC9: a new machine filed a reused name's mail with its earlier owner

**Fixed.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** 2 s after its start it answered 250 by its old account file, while a long history was still crossing.
- **Cause:** Mail waited for one lease, whether or not the peer had been heard.
- **Fix:** [The gate](../accounts-gate.md). A recipient is deferred if the peer knows of a rename or a removal that this side lacks.
- **Cost:** One round trip for each recipient, until the first round is through.
- **Test:** `TestOnlyNamesWithNewsWaitForALongRound`.
