# BV6: a change of keys locks the streams of a stand-in that is lost

**Partly fixed.** Rank 2. Status tells of it, but the mail doesn't come back.

- **You see:** Recent mail is missing, and status warns of a former stand-in whose streams the pair's key can't open.
- **When:** A side's host and its stand-in's were both `lost` while the peer was behind, the pair's key was changed, and only the stand-in's came back.
- **What to do:** Bring the side's host back too, or have the senders send again. Then delete the folder that status names.
- **Found by:** an independent test of the fix of FH3, on real hosts.
- **Cause:** only the old key opens those streams, and the sides have dropped it.
- **Fix:** the host names them, where status had said OK. It can't tell whether they have any mail.
- **Rejected:** to keep old keys for reading. A key is changed because it may be stolen, and its thief could then forge a stream.
- **Test:** `TestAStandInWhoseStreamsNobodyCanOpenIsNamedAndNotRead`. Its script in test/known requires that the mail comes back, and is expected to fail.
