# FB5: an import gives the master user's rights to an ordinary account of that name

**Fixed.** Rank 2. Found by an independent test of 2b693c91, the fix of UP6.

**Promise.** D27, D33, and shared-folders.md: "An import never gives anybody more than they had."

**How it shows.** Dovecot's global ACL file has `* user=admin@example.test lrwstipekxa`, to let the master user in. An ordinary account has that name too, with another password.
Dovecot has no namespace for other users' folders, so that account can open nobody's mail there.
The import exits with 0, with no note. The imported account's INBOX then gives admin@example.test every right, and the ordinary password reads its mail. The entry's `*` covers every folder of every account.
A master's name with no domain is not carried, even with `default_domain`. Nor is a global entry for `authenticated`.

**Cause.** `translate` in internal/ops/imapimport/rights.go: `maps.Copy(given, global)` turns each global entry into a grant. 1.1.0 left them out, with a note.

**1.1.0** passes, so this is a regression.

**Fix.** A global entry only narrows what the folder's own list gives. A note names the rest.

**Cost.** A share that only the global file gives must be made by hand, as in 1.1.0.

**Test.** `TestAnImportedListGivesNobodyMore`.
