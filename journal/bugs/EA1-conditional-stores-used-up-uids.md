# EA1: conditional STOREs used up UIDs, so a rolled-back machine gave one out again

**Fixed.** No release had it.

- **Found by:** an independent test of a cure for [P60](P60-a-conditional-store-waits-for-a-slow-peer.md). The comparison with Dovecot failed too, but was run only after the cure had gone in.
- **Showed:** clients on both sides sent `STORE (UNCHANGEDSINCE n)` in turns, and 201 messages reached UID 203,777. A side that then started alone from an earlier copy reused a UID.
- **Cause:** each such STORE on the follower moved the lead, and a new leader numbers from its own next block of 1,024. The skip after a rollback counts on far fewer.
- **Fix:** the cure is undone.
- **Cost:** P60's wait is back.
- **Test:** `TestSameAnswers/condstore` in test/dovecot, which got UID 1025 after 6.
