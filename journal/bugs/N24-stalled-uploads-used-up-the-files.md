# N24: Stalled uploads used up the open files

**Fixed.**

- **Found by:** [the attack on the door](../checks/attack-the-door.md).
- **Showed:** with 160 files, fewer than 70 APPENDs that each lacked their last byte: `accept4: too many open files`, for as long as they stayed. The store's reserve was gone, as in [N22](N22-sessions-used-up-the-files.md).
- **Cause:** a large message is written to a file of its own as it arrives, and the budget didn't count that.
- **Fix:** an APPEND counts as [a download does](N23-stalled-downloads-refused-every-read.md). Beyond the account's part it gets `NO [UNAVAILABLE]`.
- **Test:** `TestStalledTransfersLeaveFilesForOtherAccounts`.
