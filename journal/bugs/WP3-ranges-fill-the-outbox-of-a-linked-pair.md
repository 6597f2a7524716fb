# WP3: ranges filled the outbox of a linked pair with hundreds of megabytes that the peer had confirmed

**Fixed.**

- **Found by:** an independent test of the write path and storage.
- **Showed:** after 4,000 STOREs on 3,800 messages the outbox kept 257 MB.
- **Cause:** a range of 60 KB counted as one line, and the outbox is renewed after 16,384.
- **Fix:** sixteen of a range's messages count for a line.
- **Cost:** under such STOREs it is renewed after each 4 MB, at most once a second.
- **Test:** `TestTheOutboxIsRenewedBeforeConfirmedRangesOutgrowIt`.
