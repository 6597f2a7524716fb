# K83: admitting a snapshot brought back deleted mail

**Fixed.**

- **Found by:** seeds 4013 and 3003001903, and on real processes.
- **Showed:** a machine was rolled back, refused and admitted. Messages that had been deleted since its snapshot came back.
- **Cause:** the log of a machine that may have run twice, or been linked elsewhere, can't be trusted. So it offers all its mail, and the peer took whatever it lacked.
- **First fix:** quarantine, but only for a snapshot that had been restarted. One that was still running, or had been linked elsewhere, went on reviving mail. A longer list of past uses would only have made it rarer.
- **Fix:** every such machine first offers its log, whose unheard mail is filed, as are recent deliveries. What the pair has no record of, even in its bin, waits in quarantine, unless the disk is late for a gap of the pair's: all its mail is then filed.
- **Cost:** an only copy may wait until the operator releases it. Status warns.
- **Tests:** `TestAdmittingASnapshotFromAnEarlierOutageRevivesNoMail`, `TestAnAdmittedSnapshotOfAForgottenOutageShowsNoDeletedMail`, `TestASnapshotsMailIsDoubtful`.
