# TB7: one deletion in an outage sends the account's whole bin over the link

**Fixed.** Rank 2. Found by an independent test of de5b2999.

- **Promise:** B12: a resync exchanges only what changed.
- **Shows:** both sides keep 64,000 deleted messages of one account. While b is restarted, one message comes and is deleted. The catch-up moves 21,500 KiB over loopback, which is some 10 MiB on the link. It does so again at each restart. Without the deletion it moves 131 KiB.
- **Size:** it takes only plain use. After an outage every account that has fetched new mail by POP3 and deleted it is such an account. Both sides then read 14 days of its records, and status is not OK until they have.
- **Cause:** `Bins.catchUp` (deleted/catchup.go) begins at serial 0 of both bins on each new link. Its cursor is in memory, and is for one link.
- **1.1.0:** moves 128 KiB (`--old`). This is a regression.
- **Fix:** `Bin.MissedFrom` has the time of the earliest deletion that was missed, and the peer sends only records from then on. The tombstone and the peer's record have the same time, so no clocks are compared. A rebuild asks for all.
- **Not chosen:** a stored cursor. It moves only in a catch-up, so an outage after two quiet weeks would still send the whole bin. And a recovery renumbers the peer's records.
- **Cost:** each side still reads the account's records on its own disk. A peer with 1.1.0 still sends them all.
- **Tests:** `TestACatchUpSendsOnlyTheDeletedMailThatWasMissed`. `TestMailThatBothSidesDeletedApartIsKeptOnceByEach` guards the fix, as those two records differ in their times.
