# FB4: an import takes a real folder for a virtual one, and leaves out mail that is nowhere else

**Open.** Rank 2. Found by an independent test of 0e830cb6, the fix of UP4.

**Promise.** D33, D63, and migrate.md: a folder is left out only "if all of its mail is in other folders".

**How it shows.** Dovecot has a real folder with `special_use = \Important`. Two different messages have the same size and second of arrival, as two invoices or alerts may. The user moves one to that folder.
The import says "left out the virtual folder Important, as all of its mail is in other folders", and exits with 0. That message is in no folder here.
A real folder with such a use is also left out if it holds only the user's own COPYs. That was seen with `Archive` and `\All`, and is against B4.

**Cause.** `looksOf` in internal/ops/imapimport/virtual.go reads a message only if its size and date occur twice in the doubtful folder itself. Otherwise a like size and date in any real folder pass for the same message.

**1.1.0** passes, so this is a regression.

**Idea for a fix.** Before a folder is left out, compare contents, or at least a hash of each header.
