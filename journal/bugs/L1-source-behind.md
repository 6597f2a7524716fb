# L1: one run against a source that was behind deleted mail for good

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a lagging or restored Dovecot emptied a folder, and later runs said "up to date". New mail under a reused UID was never fetched.
- **Cause:** runs compared only UIDs and flags, and never looked below the last run's UIDNEXT.
- **Fix:** the folder fails if UIDNEXT has fallen, or an old UID has a message that the last run did not find there (suspected by date, size, absence or the folder's last message, and decided by its bytes). `--replace` goes back to that UID, takes the source's mail under new UIDs, and skips what is here already.
  A whole folder with mail is deleted only if the source has its subscription or its mail, or has gone on since the last run and shows that it once had the folder: by a younger one that a run found beside it, or by the folder under a new name.
  A source that has lost just that folder gives the very same answers, and `TestMbsyncDownloadsNothingAgainAfterAnImport` demands that they be followed. So the folder still goes then, with exit 0, but nothing is destroyed:
  the run first saves its mail, checked and synced, and names the place, or else deletes nothing. `restore account` reads that copy. A run against a source that has the folder again brings it back with its UIDs.
- **Cost:** new fields in `Arrival`. Each run reads one old message of each folder. A source that gives wrong sizes has those messages read again in each run.
  A user who deletes and unsubscribes the youngest folder (or any folder, if the source's UIDVALIDITYs are no dates), or deletes a folder and does nothing else, costs a `--replace`.
  Deleted folders' mail lies in clear text on one disk of the machine that imports, until the operator deletes it. In the account it would be seen by clients, or need hiding from every command.
  `--replace` saves too. At first it went on if it couldn't, but that flag is the operator's word on the source, and not on a full disk. Single messages are saved as well: see [J15](J15-an-import-destroyed-single-messages.md).
- **Test:** the tests marked `Bug L1` (test/clients).
- **Attack:** these broke, and are fixed (`reimport_doubt_test.go`). A source from before a folder was made deleted it with exit 0; then still did if it had had mail since, had an old deletion in a folder that is in use here, or had UIDVALIDITYs in no order.
  A source whose bytes vary between fetches was refused in every run. A `--replace` that broke off left out a second copy of a message. See also L11.
  In a folder that is in use here, old-dated mail under a reused UID passed for mail that its user had deleted here, and never came, with exit 0. Now more old messages than the last run counted, or another last one, show that the source has gone back.
  All that we lack above the last message that both have alike is then taken. So `--replace` may bring back some that was deleted here.
  For a user with no home, such as the server's own or a container's, the copy failed, and with it the run, or would have gone with the container. It now goes beside the witness.
