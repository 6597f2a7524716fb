# DC1: a stand-in's second stream skipped deleted mail whose records had been taken back

**Fixed.**

- **Found by:** an independent test of the fixes to DB1 to DB4, on real processes, before any release had it.
- **Showed:** a machine was lost between the records of its deleted mail and their bodies. Both sides then had 1,024 of 1,501 messages, and status, `verify` and `loss` said that all was well.
- **Cause:** the fix of [DB2](DB2-expired-mail-came-as-records-without-bodies.md). The first stream had filled an index of the bin, which forgets nothing. The records were then taken back, and the second stream believed the index.
- **Fix:** a record counts as here only if it still is, or has expired or given way. And none is taken back once its body has come, as a stream may just have counted on it.
- **Test:** `TestEveryStreamsDeletedMailGetsToBothDisksThoughItsRecordsCrossedFirst`.
