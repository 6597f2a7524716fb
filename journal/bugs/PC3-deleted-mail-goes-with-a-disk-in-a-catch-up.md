# PC3: deleted mail, held mail too, went with a disk that was lost in a catch-up, though a stand-in had it

**Fixed.**

- **You see:** `undelete` finds none of the mail that came and went in an outage, even under a legal hold. Status says OK.
- **When:** The disk that served alone is lost after the peer is back, and before that has copied the deleted mail. If it is lost while still apart, all comes back.
- **Found by:** `twinlab chaos`, whose summary had some 35 such messages in one seed, and whose check allows that. An independent test then lost 20 of 20 on a narrow link.
- **Cause:** A link carries only the tombstone of such a message, and the peer copies the rest last. There were two faults. The reader of a stream passed over each line that it had heard, so it stored the body and kept no record of it. And the writer dropped its stream once the live mail was on both disks.
- **Fix:** The reader bins a message whose line it has heard, if it has the tombstone and no record. The writer asks its peer to finish copying deleted mail before it drops a stream.
- **Left, until [LG1](LG1-discarded-mail-was-in-no-stream.md):** Mail that came and went while the stand-in was away.
- **Tests:** `TestAStreamBringsDeletedMailWhoseTombstoneHadCrossed`, and `TestDeletedMailOutlastsADiskThatIsLostWhileThePeerCatchesUp`, which fails without either half.
