# I41: `restore account` added one message at a time

**Fixed.**

- **Found by:** [timing each feature at two sizes](../checks/sizes.md).
- **Showed:** 2,000 messages of 3 KB took 4.3 s of CPU, six times what it had cost to append them. Of 20,000, a third were still to come after two minutes.
- **Cause:** the command sends 256 in a call, but the server made a change of each, and waited for both disks.
- **Fix:** a call is one change, as a batch of `undelete` is. It is cut only where its keywords reach 16 KiB. The 2,000 take 0.9 s of CPU, and the 20,000 take 8.3 s.
- **Test:** `TestARestoreAddsManyMessagesAtOnceAndInOrder` (test/clients).
- **Left:** each folder still takes a call of its own.
