# K5: deleting the INBOX copy of a filtered message destroyed the Archive copy, and INBOX's came back

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** after a lost 250 and a retry that the sides filed differently while apart, a deletion took a copy that its side had never seen.
- **Cause:** copies were numbered by their rank among that side's folders, so one identity meant Archive here and INBOX there.
- **Fix:** a copy's identity follows from its folder. Only the one in INBOX has the delivery's own, so it still matches a side that had no script; for `user+Folder@` none has.
  A retry is known by that copy, or else by a memo that names one of the filing's parts. The simulator checks that no identity is filed in two folders.
- **Cost:** stored identities change; older copies keep theirs, and their retries are still known. Each delivery reads one more key. One that is filed elsewhere than INBOX, or comes to an alias, writes a small memo that lasts for the retry window and goes along in a move.
  A retry that the sides filed differently is now in every folder that either chose.
- **Test:** `TestDeleting...`, `TestDeletingOneCopyOfARetryTakesThatCopyAndNoOther`, filing_test.go (`stories`), facts-filters.txt, and the mutation "copies named by their folders".
- **Attack:** the fix had left two corners, one of them new. A filtered copy of `user+Folder@` mail shared its identity with its stand-in in INBOX, and merged twins each brought a copy.
  Such mail is now named by its folder too, and a folder that gets one delivery under two identities drops one (merge/doubles.go). The simulator's judge lets just that copy go.
  That costs a read for each delivery that crosses, and a client of the side that filed the dropped copy sees one message go and another come. If a client had moved either, both stay, as any copies in two folders do.
  Also, each pass of a move carried a week's memos, even in the freeze. Now it carries only the new ones.
  The frozen pass still reads them all on the old pair.
- **Second attack:** only the side that filed a double dropped it. So if the link ended just then, the other showed both, and a user who deleted the wrong one lost both.
  Now each side drops it as soon as it has both, and the drop doesn't overtake a copy of the one that is kept (doubles_test.go in `merge`).
  That costs 16 bytes in a filtered copy of `user+Folder@` mail (tag 42). A twin that is renamed while the peer merges it no longer keeps its double: the mail is then in the other twin only.
- **Third attack:** a drop could cross the deletion of the copy that was kept. See [E3](E3-drop-of-the-last-copy.md).
