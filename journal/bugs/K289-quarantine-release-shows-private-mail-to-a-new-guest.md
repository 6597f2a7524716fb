# K289: `quarantine release` shows private mail to a new guest

**Fixed.**

- **Found by:** [a reading of the operator's tools](../checks/operators-tools-1.2.md), shown later on real processes.
- **Showed:** a replaced machine handed over a deletion from a private folder. Its owner shared the empty folder, `release` put the mail there, and the guest read it. That breaks D37.
- **Cause:** `Release` never looked at rights.
- **Fix:** it goes by [the one rule](../putting-mail-back.md), and lists the folder that each message went to. A quarantined message notes when it left its folder. One that 1.3.0 has put there notes nothing, and so goes to no shared folder.
- **Test:** `TestMailIsPutBackOnlyWhereItsReadersCouldReadIt`, `TestMailThatIsPutBackApartMeetsNoGuestOfThePeers`, `TestALateDisksMailIsReleasedToNoSharedFolder`.
