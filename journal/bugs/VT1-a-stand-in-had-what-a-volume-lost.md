# VT1: mail that a volume lost was given up, though a stand-in had it

**Fixed.** Stand-ins were in no release.

- **Found by:** the author of the rule by which a volume dies, who listed it as left. An independent test found that one damaged body was enough.
- **Showed:** a side took mail without its peer, and lost the volume before the peer was back. All of that mail was reported as lost, and nothing kept the stand-in's stream for it.
- **Cause:** a stream was read only once the metadata's disk was known to be lost.
- **Fix:** whenever a body may have become unreadable, a side reads its stand-ins' streams, and stores again what it wants and can't read. It does so before it drops its own, too. It doesn't wait for a missing volume to die: the peer may be waiting for that mail, which so keeps its UIDs.
- **Cost:** one reading of the streams after each mishap, with ten times as long a rest, up to a minute.
- **Tests:** `TestWhatADeadVolumeHadAnsweredAloneComesBack`, `TestAStandInThatIsAwayWhenAVolumeDiesBringsItsMailLater`, `TestAStandInMendsDamagedMailThatThePeerNeverHad`, `TestAStandInMendsMailThatLiesBeyondDamageToItsStream`.
