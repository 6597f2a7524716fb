# OY3: `export --all` left out an account whose line is missing, and exited with 0

**Fixed.** Rank 3.

- **Found by:** an independent test of the operator's tools. 1.1.0 has it too.
- **Showed:** one of three accounts had lost its line. The command wrote "2 of 2 accounts".
- **Cause:** a request for all accounts, or a domain's, went by the file's lines.
- **Fix:** the server names each such account as a problem. So `export`, `mail`, `quota`, `acl` and `undelete` do the rest, and exit with 1.
- **Cost:** none.
- **Test:** `TestACommandOnAllAccountsNamesOneWhoseLineIsMissing`.
