# MX1: a RENAME of INBOX took the guests of the peer's folder of that name

**Fixed.** It is the rest of [SH1](SH1-a-renamed-folder-took-the-peers-guests.md), and 1.3.0 has it.

- **Found by:** an independent check of SH1's fix, on real processes.
- **Showed:** apart, a renamed INBOX to Team/2026. Side b created Team/2026, which inherited a guest. The guest read all that had been in INBOX.
- **Cause:** the new folder's fact looked like a CREATE's, and the grants of two CREATEs add up.
- **Fix:** the fact has its own id as `First`, so `joinsRenamed` closes the folder to all. That leaves its MAILBOXID as it was, and needs no new field. A large INBOX, which is renamed in parts, gets the same mark.
- **Cost:** as for SH1: even a right that both gave must be granted again.
- **Test:** `TestARenameOfInboxToThePeersNewNameSharesNoMail`.
