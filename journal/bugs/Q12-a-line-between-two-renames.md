# Q12: a new machine kept the line of a name that its account had left

**Fixed.**

- **Found by:** whoever made [the attack on the operator's procedures](../checks/attack-operator.md).
- **Showed:** ann was renamed to anne, the account file was copied for a new machine, and anne was renamed to anna before that had linked. It kept a line for anne for good, and status warned with advice that didn't help.
  That side deferred the name's mail, a later owner's too. Nothing was lost.
- **Cause:** a rename was looked for only under the name that this side's history had, or else the account's first.
- **Fix:** a line with the key under any of its earlier names gives way to the peer's.
- **Cost:** none.
- **Test:** `TestANewMachineFollowsTheSecondRenameOfAnAccount` (`roster`).
