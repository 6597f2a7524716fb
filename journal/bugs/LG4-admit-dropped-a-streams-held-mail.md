# LG4: `admit` dropped a stream's deleted mail, even under a legal hold

**Fixed.**

- **Found by:** an independent reading of what a lone pair does after a lost disk, shown on real processes.
- **Showed:** a message that came and went was in no bin afterwards.
- **Cause:** only each message's last state was adopted.
- **Fix:** `LodgedBin.Keep` follows each admission.
- **Test:** `TestAnAdmittedStreamsDeletedMailIsKept`.
