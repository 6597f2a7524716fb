# S5: after a folder was deleted apart, export and `restore account` failed or gave wrong mail

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** the deleted mail was written to other messages' files, and a restore stopped at that folder.
- **Cause:** a deleted folder keeps its entries until the next verdict, and `Pack` packed them.
- **Fix:** `PackShown` leaves them out, without changing any view. An export also checks each body against its hash, and the count at the end.
- **Cost:** none.
- **Test:** the tests marked `Bug S5` (test/clients).
- **Attack:** the code was read for variants, and none was found.
