# S31: a replaced machine did not hand over mail under a legal hold

**Fixed**, before any release had it.

- **Found by:** [the attack on deleted mail](../checks/attack-deleted-mail.md).
- **Showed:** mail that came and was deleted while a side was alone is in that side's bin only. If its machine was replaced and came back, it handed over only live mail, and was then switched off.
- **Fix:** the host names its held accounts, and the visitor offers their bins. It is no longer needed only once both disks have them. A host of 1.0 names none.
  Other bins stayed behind until [RJ3](RJ3-a-replaced-machine-keeps-its-deleted-mail.md).
- **Test:** `TestAReplacedMachineHandsOverItsDeletedMail`.
