# Q6: an account that was in use was erased, with its new mail and no warning

**Fixed.**

- **Found by:** whoever made [the attack on the operator's procedures](../checks/attack-operator.md).
- **Showed:** while the sides were apart, one was told to `erase` a removed account and the other to `restore` it. That exited with 0, and the account took mail. At the meeting all of it went, and status said OK.
  So did the mail of an account that a new machine had added under a name whose earlier owner was erased: see [Q7](Q7-a-new-machine-reused-a-key.md).
- **Cause:** an erasure stands against every other command, and mail counted as stray only if the name had gone to another key.
- **Fix:** a side that hears of a removal or erasure which overrules a later `add`, `restore` or `rename` of its own marks the account. Its mail is then kept, and status warns, until the next `account erase`.
  The keeper asks its peer for such a mark before it empties an erased account again.
- **Cost:** one more `erase` in that case. The account itself stays erased: its mail can be exported.
- **Test:** the tests marked `Bug Q6` (`cmd/twinbox`).
- **Attack:** the mail still went if a new machine's clock was behind the first owner's `add`, or if clients had stored all of it. Both are fixed, and tested there.
  It also went if the erasing side had itself restored the account, later, and removed it again. A side's own restore or rename now counts unless the peer's entry still has its date (`TestMailOutlastsAnEraseByASide...`).
  So if one side has renamed or restored an account, and the other does so again and removes it before the first hears of that, its mail also waits for an `erase`.
  If both sides' commands had the same turn and the erasing side heard first, it took the other's date, which hid the conflict; it no longer does (`TestAnOverruledCommand...`, `roster`).
  Renames, a repeated command, a restart and swapped sides kept the mail.
- **Second attack:** the mail still went, unwarned, if its own side had removed the account again after the other's later restore, removal and `erase`. That was a real loss: it had come after the erasure, and a removal promises to keep mail for `keep_removed`.
  A restore or rename now counts though a removal has followed it (`TestMailOutlastsAnEraseThoughItsOwnSide...`, `TestARestoreIsMarked...`).
- **Third attack:** a rename and a removal that were each run on both sides gave a false warning, and `keep_removed` erased nothing. Two removals now mark nothing, as that time begins only at the meeting (`TestTheSameRename...`).
- **Again:** a side that had only not heard of a removal took mail, which no export had, and `erase` took it unwarned. If the sides have linked since a removal, or it took over 10 s to reach both, all deliveries since its date now count as stray.
  So status warns, and `keep_removed` passes the account by (`TestMailThatALoneSideTookAfterARemoval...`).
- **Limits:** that goes by the two sides' clocks.
  Both sides must be on this release: a side on 101206c that erases doesn't wait for the mark.
