# ST7: one damaged file lost held mail that came and went apart

**Fixed.**

- **Found by:** an independent test of storage.
- **Showed:** after a recovery 0 of 20 held messages were left, and status said OK.
- **Cause:** the outbox had the tombstones, and not the bin's records.
- **Fix:** it has the record of each unconfirmed deletion, held or not, and a recovery puts those back. An old disk drops no deleted mail until it is rebuilt or full, as it may have yet to hear of a hold.
- **Cost:** one more record in the outbox for each deletion while apart.
- **Test:** `TestMailThatCameAndWentApartOutlastsALostLog`.
- **Left:** once the peer has confirmed the deletion, the outbox may let the record go before the peer has copied it. The pair is not safe meanwhile.
