# M5: a crash of home in an import's first batch lost the source's UIDVALIDITY

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** the folder got a third UIDVALIDITY, and later runs skipped the source's changes in silence.
- **Cause:** the side that led the next join found its own unused UIDVALIDITY higher.
- **Fix:** it gives way to a later era that an import has begun, unless it has shown the folder alone. Then the third one is right, as the folder is in use, and each later run says what it leaves out.
- **Cost:** none.
- **Test:** the tests marked `Bug M5` (node).
- **Attack:** the third UIDVALIDITY stays, as the source's is lower than the one that a client has just seen. A test now shows that it is higher, and that no mail is lost or doubled.
