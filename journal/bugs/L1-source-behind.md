# L1: one run against a source that was behind deleted mail for good

**Partly fixed.**

- **Showed:** a lagging or restored Dovecot emptied a folder, and later runs said "up to date". New mail under a reused UID was never fetched.
- **Cause:** runs compared only UIDs and flags, and never looked below the last run's UIDNEXT.
- **Fix:** the folder fails if UIDNEXT has fallen, or an old UID has a message that the last run did not find there (suspected by date, size, absence or the folder's last message, and decided by its bytes). `--replace` goes back to that UID, takes the source's mail under new UIDs, and skips what is here already.
  A whole folder with mail is deleted only if the source has its subscription or its mail, or has gone on since the last run and shows that it once had the folder: by a younger one that a run found beside it, or by the folder under a new name.
- **Cost:** new fields in `Arrival`. Each run reads one old message of each folder. A source that gives wrong sizes has those messages read again in each run.
  A user who deletes and unsubscribes the youngest folder (or any folder, if the source's UIDVALIDITYs are no dates), or deletes a folder and does nothing else, costs a `--replace`.
- **Test:** `TestBugL1...` (test/clients).
- **Attack:** these broke, and are fixed (`reimport_doubt_test.go`). A source from before a folder was made deleted it with exit 0; then still did if it had had mail since, or had an old deletion in a folder that is in use here.
  A source whose bytes vary between fetches was refused in every run. A `--replace` that broke off left out a second copy of a message. See also L11.
  A source whose UIDVALIDITYs are in no order, or all alike, still lost the folder: they now tell ages only if all could be dates. A folder that came in a later run, beside the lost one, now counts too, which spares a `--replace`.
  That lost the folder again if the UIDVALIDITYs were no dates, and an earlier run had missed the older one. It now needs dates too.
- **Left:** a source that has lost a folder and has had mail since, if it has a younger one (a restore of only some folders, or UIDVALIDITYs that all look like dates and are not). Its test is expected to fail. The same for any public folder. The run names what it deletes.
- **Tried:** UIDNEXT, HIGHESTMODSEQ and the bytes under old UIDs say nothing, as the other folders need not have changed between the backup and the run. What is left gives the very answers of the deletions
  that `TestMbsyncDownloadsNothingAgainAfterAnImport` and, for a public folder, `TestBugF5EachNamespace...` demand to be followed. The only cure is to ask for `--replace` for each of those too.
