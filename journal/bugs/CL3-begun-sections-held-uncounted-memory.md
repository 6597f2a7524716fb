# CL3: one short FETCH held 100 MB that no allowance counted

**Fixed.**

- **Found by:** an independent test of IMAP.
- **Showed:** twenty sessions asked for one byte each of 99 sections of a header line of a megabyte, and read nothing. The server grew to 2 GB.
- **Cause:** every item is begun before the response, and each computed section kept its scanner, with the whole field.
- **Fix:** a message keeps the buffers of one computed section, the last that was opened. `Message.Memory` counts those, and the steps of a decoding.
- **Cost:** none measured.
- **Test:** `TestSectionsThatHaveBeenBegunHoldNoMoreThanMemorySays`.
