# D73: large mail was written to a disk that hid a volume

**Fixed.**

- **Found by:** an independent test of volumes.
- **Showed:** a copy was mounted over a volume for 3 s. Five large messages were acknowledged, and went with it.
- **First fix:** a server once stamped any label with the right id, so the next start refused the real volume, and 49 of 180 messages were missing. We had it read the label each second.
- **Cause:** files were made by path, and the label was read only each second.
- **Fix:** after a file is made, and before it is used, the path must lead to the very folder that was locked, and that must have the file. Reading the label then would not do: a fresh copy has the same.
- **Cost:** two `stat` calls for each new file. A volume that comes back as another device needs a restart.
- **Tests:** `TestAnOlderCopyThatIsMountedWhileTheServerRunsIsNotTakenForTheVolume`, `TestNoMailIsWrittenToACopyThatHidesAVolume`.
