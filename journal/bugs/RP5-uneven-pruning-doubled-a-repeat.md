# RP5: a repeat and its retry were two messages, if only one side had pruned the last tombstone

**Partly fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** the same bytes came again after the window, to each side of a partition. INBOX had them twice.
- **Cause:** each side took the first identity that was free there, and each prunes by its own age.
- **Fix:** the two are [doubles](../one-delivery-one-identity.md), and one is dropped.
- **Cost:** one more lookup for a delivery from the peer, while this side has changes that are not agreed.
- **Test:** `TestARepeatIsOneMessageThoughOnlyOneSideHasPrunedTheLast`.
- **Left:** if a client moves or deletes one before the sides meet, the other stays.
