# S8: one unreadable message stopped a whole account's export

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** with the peer away, `the export holds []`.
- **Cause:** the server gave up at the first body that it couldn't hold or read.
- **Fix:** it goes on, and the command tells by the hash which are not whole. It leaves those out, names them, and exits with 1. With `--all` the account is put in place with a file that says so; later runs fail for it too, and replace it only with a whole one, and only if it is unused.
- **Cost:** the command hashes all that it writes.
- **Test:** the tests marked `Bug S8` (test/clients).
- **Attack:** a second run that reached the other side, while they were apart, replaced an incomplete export that held the last copy of some mail, and exited with 0. Now one replaces only another whose mail it has. `TestTheOtherSides...`.
