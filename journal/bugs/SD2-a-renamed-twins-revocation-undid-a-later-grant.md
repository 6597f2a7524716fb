# SD2: A revocation in a renamed twin undid its own side's later grant in the other

**Fixed.**

- **Found by:** the simulator, with seed 5600121077. Nobody has shown it on real processes.
- **Showed:** side b merged two folders of one name, and the link ended. On a, the owner shut a guest out of a's folder, and renamed it. Then a heard of the merge, and the owner shared the other folder with that guest. When a's log had crossed, the guest had no right there.
- **Cause:** b gets the revocation before the rename, and so repeats it in the merged folder. Side a had the rename, and did not. Its grant then passed for one that had not known of the revocation.
- **Fix:** a side that hears of such a merge repeats what it had revoked before the rename, as its peer will. Later revocations stay in the renamed folder, as before.
- **Cost:** one pass over the account's unconfirmed log, for each folder that one side has merged and the other renamed.
- **Test:** `TestAGrantOutlastsItsSidesEarlierRevocationInARenamedTwin`.
