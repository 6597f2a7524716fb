# K5: deleting the INBOX copy of a filtered message destroyed the Archive copy, and INBOX's came back

**Partly fixed.**

- **Showed:** after a lost 250 and a retry that the sides filed differently while apart, a deletion took a copy that its side had never seen.
- **Cause:** copies were numbered by their rank among that side's folders, so one identity meant Archive here and INBOX there.
- **Fix:** a copy's identity follows from its folder. Only the one in the folder that the mail would go to without a script has the delivery's own, so it still matches a side that had no script.
  A retry is known by that copy, or else by a memo that names one of the filing's parts. The simulator checks that no identity is filed in two folders.
- **Cost:** stored identities change; older copies keep theirs, and their retries are still known. Each delivery reads one more key. One that is filed elsewhere than INBOX, or comes to an alias, writes a small memo that lasts for the retry window and goes along in a move.
  A retry that the sides filed differently is now in every folder that either chose.
- **Test:** `TestBugK5Deleting...`, `TestBugM3...`, filing_test.go (`node`), facts-filters.txt, and the mutation "copies named by their folders".
- **Left:** two corners, each with a test in filing_test.go that is expected to fail. Both need a lost 250 and a folder made in the same partition.
  For `user+Folder@`, the copy in that folder and its stand-in in INBOX share an identity, as they must without a script; naming them apart would double all such mail on a side with no script.
  And if one side has made, deleted and made again a folder that the other has made too, the two are merged and each brings its copy, which is new: before, a single copy stayed single. Naming copies by the folder's name would double them after a rename instead.
