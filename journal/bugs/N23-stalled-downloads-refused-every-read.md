# N23: One account's stalled downloads had every read refused

**Fixed.** It was never released.

- **Found by:** [the attack on the door](../checks/attack-the-door.md).
- **Showed:** with 160 files, after 44 of one account's sessions had stopped reading a large message, another account's FETCH ended its session.
- **Cause:** all reads took their files from one count in the body store. By the code, that refused the server's own reads too: a script's body test, a redirect, a move, and a backup, which takes any failed opening for an unreadable message.
- **Fix:** only clients' reads are counted, by account. An account gets another file only while over three times as many are free as it holds.
- **Cost:** on a server that is full at 20,000 files, one account has at most 25 downloads at once.
- **Test:** `TestStalledTransfersLeaveFilesForOtherAccounts`, `TestAGangOnAFullServerLeavesOthersAFile`. They replace `TestSlowReadersAreRefusedBeforeTheFilesRunOut`, which asked for the refusal in the body store.
