# B14: an open IMAP session kept the quota that it had at login

**Fixed.**

- **Found by:** an independent check of the clients and connectors.
- **Showed:** after `account set --quota`, the session showed the old figure, and refused or took APPENDs by it (D14, D24).
- **Cause:** the session kept a copy of its own account. Only others' were looked up again.
- **Fix:** each command begins by reading the quota.
- **Cost:** a lookup in memory for each command.
- **Test:** `TestAnOpenSessionFollowsItsQuota` (`clients`).
