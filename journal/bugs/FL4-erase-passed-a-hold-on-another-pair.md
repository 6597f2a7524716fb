# FL4: `account erase` on another pair's server passed a legal hold

**Fixed.**

- **Found by:** an independent test of fleets.
- **Showed:** the account could never be restored, and `pair remove` then gave up its mail.
- **Cause:** the command took a failed question for a no, and a pair's key opens no other pair.
- **Fix:** it changes nothing until a side that can speak for both has said that there is no hold. If it can't call one, it asks through the directory: see [one guard](../one-guard-before-destruction.md).
- **Cost:** an erasure can't be recorded while the pair is down or apart.
- **Test:** `TestALegalHoldStopsAnErasureWhereverItIsRun`.
- **Left:** a hold that is set between the answer and the record keeps the mail, but the account can't be restored.
