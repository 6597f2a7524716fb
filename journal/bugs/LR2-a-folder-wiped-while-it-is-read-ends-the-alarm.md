# LR2: the alarm about a lost disk ends if its stand-in's folder is wiped while the peer reads it

**Open.**

- **You see:** The alarm `acknowledged changes may be lost` ends by itself, though they are lost.
- **When:** A disk is lost, the new one links, and the stand-in's folder is deleted or lost too before the peer has read it all.
- **What to do:** Leave the stand-in's folder alone until the alarm has ended. If it went sooner, see the mail log for what to have sent again.
- **Found by:** an independent test of PC4's fix. The folder was wiped in a restart, 10 s into a slow reading.
- **Cause:** A stream that was seen and is gone passes for one that the peer has dropped. Before PC4's fix a restart made the side forget that it had seen it. If the folder goes before the first link, the alarm stays.
- **Tried:** No cure. A keeper lists its last 32 dropped streams, so the alarm could wait for the very ones that were seen. The witness would have to name those, as the lost disk's own drops are listed too.
- **Test:** `TestTheAlarmAboutALostDiskOutlastsAFolderThatIsWipedUnread`, which is expected to fail.
