# OG7: `mail search` and `mail expunge` said that they had done all beside an unread stand-in

**Fixed.** Rank 3. 1.3.0 has it too.

- **Found by:** [an independent test of the guards](../checks/guards-and-tools-tried.md), on real processes.
- **Showed:** `mail expunge` found nothing, and exited with 0. The message then turned up in INBOX.
- **Cause:** these commands asked only whether the sides were linked.
- **Fix:** they and `undelete` do their work, say that mail may have been missed, and exit with 1. `--apart` accepts that.
- **Test:** `TestACommandOnMailSaysThatItMayHaveMissedWhatLiesUnread`.
