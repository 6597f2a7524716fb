# J19: `restore account` that was run again left out a folder of copies

**Fixed.**

- **Found by:** an independent check of the commands.
- **Showed:** a backup had mail in INBOX, and copies of some in another folder. A restore broke off in INBOX. The next brought the rest of INBOX and none of the copies, and exited with 0.
- **Cause:** a message counts as present if any has its bytes, and the first run's messages counted too.
- **Fix:** if only restored messages have those bytes, and each has the UIDL of one in this backup, they stand for those alone. If anything else has them, all count as present, as before.
- **Cost:** in an account that has had restored mail, the server reads its records once more for each restore or import. A field each in the inventory and in the request that adds mail. An earlier server behaves as before.
- **Attack:** an independent check found two faults in the server's check for a second restore, both new, and both fixed. It took a user's COPY of mail that was just back for another restore's, and failed the folder.
  And it took time by the square of the number of identical messages: with 3,584 of them, deliveries waited 8 s.
- **Test:** the tests marked `Bug J19` (test/clients, cmd/twinbox).
