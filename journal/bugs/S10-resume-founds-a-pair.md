# S10: `resume` on a new machine founded another pair, against its own prompt

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** the peer that came back was refused for good, and the error said to empty a folder that had accepted mail.
- **Cause:** with no witness, `resume` made up a pair id that counted like a real one.
- **Fix:** that id is provisional until the first meeting, in the disk's record and the witness, and neither the label nor a fleet's directory is told of it. It gives way to the peer's, and the real disk may still be mounted. An empty folder whose witness does name a pair is now refused by any other (a part of N8).
- **Cost:** a new tag in the disk's record and the witness.
- **Test:** `TestMailTakenAfterResumeReachesAPeerThatComesBack`, and `gap_test.go` (`protocol`, `stories`).
- **Left:** if that side first meets a second new machine, they are a new pair, and the old disks are refused, untouched. The error now says to keep them.
- **Attack:** read, and its tests repeated: nothing found.
