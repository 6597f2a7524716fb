# E8: an import that was run again after a lost disk passed over that disk's mail, and exited with 0

**Fixed.**

- **Found by:** whoever made [the attack on the merge](../checks/attack-merge.md).
- **Showed:** as [E7](E7-half-a-batch-imported-twice.md), and then on real processes. A batch's records had crossed, and its bodies had not, which is so for most of an import's time. `twinbox loss` named the mail, and asked for a backup. The source had it.
- **Cause:** the pair counted those UIDs as imported, and the next run took their absence for a user's deletion.
- **Fix:** if the account hides or awaits any body, a run asks the pair which are lost. It reads the source's messages that aren't here under their UIDs, and supplies those, as `restore account` does. It notes any that it did not find.
- **Cost:** such a run has the server read all of the account's mail, and may read much of the source's. That includes one that begins just as a body is crossing. A field in a parcel.
- **Test:** the tests marked `Bug E8` (`clients`).
- **Attack:** the run supplied last, so hidden mail was not counted among what is here. After a new UIDVALIDITY at the source it asked for `--replace`, and under that it doubled the mail. It now supplies first. A lost witness, and an earlier run, changed nothing.
