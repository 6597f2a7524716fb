# K8: after the directory was restored, one UID named two messages

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a snapshot named the old pair as the owner. That served the account as empty, under its old UIDVALIDITY and from UID 1.
- **Cause:** the account was marked as vacated, but clients were let in on the directory's word alone. A move even took the mark off.
- **Fix:** a vacated account defers deliveries, refuses clients, can't be moved on, and is named by status. `account move --assume` ends that if another pair has the mail.
  Otherwise `account move --reopen` has this pair serve it, under new UIDVALIDITYs. That is also the way out for a live account that two restored disks have marked.
- **Cost:** such an account is unavailable until the operator acts. A fleet's server reads one record of each account at its start. A new phase in the directory's record.
- **Test:** the tests marked `Bug K8` (`moves`).
- **Left:** a side whose disk is old still takes such an account's deliveries, as it can't know whether the account is back. They are kept.
- **Attack:** an import took the mark off, and brought the old UIDVALIDITY back. It is now refused until the account is reopened (`TestAnImport...` in `merge`).
  An export wrote the account as empty, with exit 0, and `--all` marked it whole. It now fails unless `--pair` asks for what is left (`Test...ExportsNoEmptyOne`).
  Some 300 exports beside 39 moves under deliveries each had all acknowledged mail, or failed.
