# RP5: a repeat and its retry were two messages, if only one side had pruned the last tombstone

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** the same bytes came again after the window, to each side of a partition. INBOX had them twice.
- **Cause:** each side took the first identity that was free there, and each prunes by its own age.
- **Fix:** the two are [doubles](../one-delivery-one-identity.md), and one is dropped. The other goes where the later move put either. A deletion of one takes the other too, unless that was moved away or the deleting side had it.
- **Cost:** one more lookup for a delivery from the peer, while this side has changes that are not agreed.
- **Test:** `TestARepeatIsOneMessageThoughOnlyOneSideHasPrunedTheLast`, `TestAttemptsUnderTwoIdentitiesShareTheirFate`.
- **As with all doubles:** if the link ends when only one side has dropped it, and a client then moves it on the other, both stay.
