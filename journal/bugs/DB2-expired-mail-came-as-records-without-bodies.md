# DB2: mail that had expired came to the returning side as records without bodies

**Fixed.**

- **Found by:** an independent test of the quicker catch-up, on real processes, before any release had it.
- **Showed:** after an outage longer than `keep_deleted`, status said OK, but `undelete` and `export --deleted` exited with 1. A legal hold then raised a false loss.
- **Cause:** a side took any record that came with its deletion. The peer let the body go as soon as that was confirmed.
- **Fix:** a record that has expired is not taken. That alone would miss a peer that keeps mail for less long, or is short of room. So a record whose body doesn't come is taken back, and the peer's bin is read as before.
  Under a hold it stays, and is listed as lost.
- **Test:** `TestNoRecordStaysWhoseBodyThePeerHasLetExpire`.
