# CL4: a pipelined STORE waited in its run, and counted against no allowance

**Fixed.**

- **Found by:** an independent test of IMAP.
- **Showed:** 200 sessions each sent a STORE of a megabyte, and the first line of another command. They held 1.5 GB.
- **Cause:** the claim for a long command ended when the next was read, though the parsed STORE stayed.
- **Fix:** a run is carried out as soon as its commands, without their messages, are longer together than one command may be without a claim: 16 KiB.
- **Cost:** a pipeline waits for the disks once in each 16 KiB of commands, if that is less than 256 of them.
- **Test:** `TestALongChangeDoesNotWaitForTheNextCommandsLiteral`.
