# RS5: a stand-in's folder that was deleted under its server still counted as the second copy

**Fixed.**

- **Found by:** an independent test on real processes.
- **Showed:** in an outage, somebody deletes the folder beside the witness. The side went on appending to the deleted file, and status had no warning. With the data disk, all mail of the outage was lost, even what came later.
- **Cause:** a keeper listed its streams from memory.
- **Fix:** a listing looks for each file, and takes a stream without one for damaged. The side then lodges it all again, within five leases.
  To forget the stream instead would have passed for the peer's having read it, and ended the alarm about a lost disk.
- **Test:** `TestAFolderThatIsDeletedUnderItsServerIsFilledAgain`.
