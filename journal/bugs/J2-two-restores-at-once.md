# J2: two runs of `restore account` at once doubled every message

**Fixed.**

- **Found by:** whoever made [the attack on the commands](../checks/attack-commands.md).
- **Showed:** 12,000 messages for 6,000, and both runs exited with 0.
- **Cause:** a run asks once what the account lacks, and then adds that, however long it takes.
- **Fix:** each batch names the bodies that the run found absent, and has not brought since. The server takes one batch of an account at a time, and refuses it if the account has any of them.
- **Cost:** a look-up for each message, and a new field in the call. A user who uploads the same message meanwhile costs a second run.
- **Test:** the tests marked `Bug J2` (test/clients).
- **Attack:** with `--alone` on both sides while apart, all mail was still doubled. A side that has not caught up now gives restored mail an identity that its peer would give it too, as for a delivery.
  So if one side has deleted that again, it goes on the other too, and needs one more run. Restores beside some 50 moves of the account brought each message back once.
  That repair was read for a restore that adds nothing, and for an effect on APPEND or COPY. There is none: a tombstone here leads to the next identity, and only a restore names one.
