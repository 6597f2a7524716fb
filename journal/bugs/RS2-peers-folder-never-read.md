# RS2: a side with no stand-in of its own never read its peer's folder

**Fixed.**

- **Found by:** an independent reading of the stand-in, and then on real processes.
- **Showed:** a had `stand_in_folder_size = "0"`, and b the default. Side b said that its second copy was beside the witness. Once its disk was lost, none of that came back. Status was critical.
- **Cause:** the reader of the peer's folder was made only beside a writer.
- **Fix:** every side has it.
- **Test:** `TestASideWithNoStandInReadsItsPeersFolder`.
