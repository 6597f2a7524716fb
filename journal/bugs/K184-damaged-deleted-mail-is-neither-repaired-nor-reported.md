# K184: damage to deleted mail passes `verify`, and is then lost

**Fixed.**

- **Found by:** a review of the manual's stated limits, shown on real processes.
- **Showed:** one bit of a deleted message was changed on side a. `verify` said that both copies were whole. After b got a new disk, `undelete` found no sound copy. That breaks D51 and D63.
- **Cause:** the scrub read those bytes, but passed over damage to a body that no live or held message used.
- **Fix:** it reports a retained body too, whether that is damaged or its file is gone, and fetches it from the peer. `verify` exits with 2 if it can't. It also fetches one that was never here, once the pair is safe and unless the disk is over 75% full.
- **Cost:** one more lookup in the index for each deleted body. No more mail is read.
- **Left:** such damage is in no list, so status doesn't show it between scrubs.
- **Test:** `TestVerifyRepairsDeletedMailOrSaysThatItCannot`.
