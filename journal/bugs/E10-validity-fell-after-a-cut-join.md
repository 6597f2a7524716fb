# E10: a name's UIDVALIDITY went down on one server after a join that was cut short

**Fixed.**

- **Found by:** whoever made [the attack on the merge](../checks/attack-merge.md).
- **Showed:** in one of 20,000 scratch runs of the simulator's act `doubles`. While apart, one side renamed a folder to a name that the other created. One link ended in mid-join, and the next when only the log had crossed.
  The first side, alone, then showed the peer's folder under that name, with a lower UIDVALIDITY than it had shown there. No UID named a wrong message.
- **Cause:** the join gave the folder the peer's name and UIDVALIDITY, and raised that only at its end. Once the peer had raised it, this side took the folder for one that it had been showing, and waited for a verdict.
- **Fix:** the join leaves such a folder without a name, so whoever shows it next gives it a new UIDVALIDITY.
- **Cost:** none.
- **Test:** `TestAJoinThatIsCutShortLowersNoUIDValidity` (`merge`).
- **Attack:** only read, and played by 15,000 fresh seeds. Nothing broke.
