# CL1: a FETCH of many header fields kept every core busy after its client had gone

**Fixed.**

- **Found by:** an independent test of IMAP.
- **Showed:** eight sessions named 400,000 fields each, of a message whose header had lines of a megabyte. The cores were still busy 15 s after they hung up, and SIGTERM failed.
- **Cause:** each name made a pass over the whole line, and work is paced only where the message is read.
- **Fix:** a field's name is taken once. A section may name 1,000 fields, and names that repeat count once, so a stored summary is compared with 26 at most.
- **Cost:** a section with more names gets BAD.
- **Test:** `TestASectionNamesOnlySoManyFields`.
