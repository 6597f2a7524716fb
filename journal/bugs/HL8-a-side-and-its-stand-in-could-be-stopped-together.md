# HL8: `host stop` allowed a side and its stand-in together

**Fixed.** Found by [a reading](../checks/hosts-and-healing.md).

- **How it shows:** two hosts are announced as stopping while both still run. Once they are off, the pair's new mail is on two disks of one host.
- **Cause:** the stand-in's host was refused only while a side was away already, and a side's host never asked about the stand-in.
- **Fix:** each is refused while the other is being stopped. `fleet upgrade` asks the same question.
  A side's host is also refused while the stand-in's is away, unless that is `lost`.
- **Test:** `TestASideAndItsStandInAreNotStoppedTogether`, with a mutation for each direction, and `TestASideIsNotStoppedWhileItsStandInIsAway`.
