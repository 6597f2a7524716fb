# FB4: an import takes a real folder for a virtual one, and leaves out mail that is nowhere else

**Fixed.** Rank 2. Found by an independent test of 0e830cb6, the fix of UP4.

**Promise.** D33, D63, and migrate.md: a folder is left out only "if all of its mail is in other folders".

**How it shows.** Dovecot has a real folder with `special_use = \Important`. Two different messages have the same size and second of arrival, as two invoices or alerts may. The user moves one to that folder.
The import says "left out the virtual folder Important, as all of its mail is in other folders", and exits with 0. That message is in no folder here.
A real folder with such a use is also left out if it holds only the user's own COPYs. That was seen with `Archive` and `\All`, and is against B4.

**Cause.** `looksOf` in internal/ops/imapimport/virtual.go reads a message only if its size and date occur twice in the doubtful folder itself. Otherwise a like size and date in any real folder pass for the same message.

**1.1.0** passes, so this is a regression.

**Fix.** A folder is left out only once the bytes of each of its messages have been found in another. Sizes and dates only rule that out, without reading.
A hash of the header was rejected: it is one more guess. A marked folder at the top level, or below INBOX, is now always real, since Dovecot and Gmail keep virtual ones under a prefix.

**Cost.** Each run reads a virtual folder's mail twice, there and in the real folders. A deletion meanwhile can fail that folder, and the run must be repeated.
Another server's virtual folder at the top level is imported, as in 1.1.0.

**Test.** `TestARealFolderIsNotTakenForAVirtualOne`.

**Second fix.** A real folder with such a mark, under a parent other than INBOX, was still left out if it held only copies. We had thought that nothing tells the two apart, but Dovecot's `FETCH X-MAILBOX`
names the folder that a message really is in. On a server without that, only a namespace of its own or a parent like `[Gmail]` counts. The test is `TestARealFolderOfCopiesIsImported`.
The test of UP4 had used a real folder in place of a virtual one, and now has Dovecot's plugin. Such a folder that is empty can't say, so it is named and left for a run at which it has mail.
