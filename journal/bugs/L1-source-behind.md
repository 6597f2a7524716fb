# L1: one run against a source that was behind deleted mail for good

**Fixed.**

- **Showed:** a lagging or restored Dovecot emptied a folder, and later runs said "up to date". New mail under a reused UID was never fetched.
- **Cause:** runs compared only UIDs and flags, and never looked below the last run's UIDNEXT.
- **Fix:** the folder fails if UIDNEXT has fallen, or an old UID has a message that the last run did not find there (suspected by date, size, absence or the folder's last message, and decided by its bytes). `--replace` goes back to that UID, takes the source's mail under new UIDs, and skips what is here already.
- **Cost:** new fields in `Arrival`. Each run reads one old message of each folder. A source that gives wrong sizes has those messages read again in each run.
- **Test:** `TestBugL1...` (test/clients): the refusal, `--replace`, and a reused UID in a folder that is or isn't in use here.
