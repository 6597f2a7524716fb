# L1: one run against a source that was behind deleted mail for good

**Partly fixed.**

- **Showed:** a lagging or restored Dovecot emptied a folder, and later runs said "up to date". New mail under a reused UID was never fetched.
- **Cause:** runs compared only UIDs and flags, and never looked below the last run's UIDNEXT.
- **Fix:** the folder fails if UIDNEXT has fallen, or an old UID has a message that the last run did not find there (suspected by date, size, absence or the folder's last message, and decided by its bytes). `--replace` goes back to that UID, takes the source's mail under new UIDs, and skips what is here already.
- **Cost:** new fields in `Arrival`. Each run reads one old message of each folder. A source that gives wrong sizes has those messages read again in each run.
- **Test:** `TestBugL1...` (test/clients): the refusal, `--replace`, and a reused UID in a folder that is or isn't in use here.
- **Attack:** four things broke, and are fixed (`reimport_doubt_test.go`). A source from before a folder was made deleted it with exit 0: now it must show new mail or a deletion
  since the last run, or the subscription, or have that mail elsewhere. So a user who only deleted a folder costs a `--replace`. A source whose bytes vary between fetches was refused in every run:
  a second fetch now shows that. A `--replace` that broke off left out a second copy of a message. For the fourth, see L11.
- **Left:** a source that was put back, lacks only a whole folder, and has had mail since. Over IMAP it is the same as one whose user deleted the folder, so the only cure is never to follow a deletion unasked.
  The run names the folder. Its test is expected to fail.
- **Second attack:** a message that the source had deleted long ago, from a folder that is in use here, passed in every run for a sign that the source had gone on, so the folder was deleted after all. Fixed: `TestBugL1AnOldDeletion...`.
