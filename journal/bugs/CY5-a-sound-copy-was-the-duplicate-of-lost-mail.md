# CY5: a sound copy was discarded as the duplicate of lost mail

**Fixed.** 1.1.0 has it too.

- **Found by:** an independent test of scripts and clients.
- **Showed:** the script was `if duplicate { discard; }`, and `twinbox loss` listed a message as lost on both sides. A second copy with that Message-ID got 250, and was discarded.
- **Cause:** `stands`, in internal/core/merge/memos.go, voided a memo only once its message had been given up.
- **Fix:** it is void while the message is lost, too.
- **Cost:** if a backup then repairs the first, the user has both.
- **Test:** `TestMailThatIsLostHasNoDuplicates`.
