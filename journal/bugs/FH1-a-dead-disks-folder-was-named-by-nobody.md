# FH1: on hosts, nothing named the stand-in folder of a side whose disk had died

**Partly fixed.** Rank 2. Status tells of it, but the mail doesn't come back by itself.

- **You see:** After a healing, recent mail is missing, and status warns of a former machine.
- **When:** A side's data disk died while its peer and its stand-in were both away.
- **What to do:** Don't run `side discard`, which deletes the only copy. No command hands it over.
- **Found by:** an independent reading of the healer, shown on real hosts.
- **Showed:** ten messages were missing, status said OK, and `side discard` deleted the only copy.
- **Cause:** the healer always goes to another host, and nobody asked the old witness.
- **Fix:** the agent reports a witness that knows of changes which the peer may lack. The fleet's status warns of it until that machine has a receipt, or is discarded.
- **Left:** this only ends the silence. No command hands that folder over on hosts. The warning also comes if a third machine had those changes.
- **Test:** `TestAFormerMachineThatOwesThePairChangesIsNamed`. Its script in test/known requires that the mail comes back, and is expected to fail.
