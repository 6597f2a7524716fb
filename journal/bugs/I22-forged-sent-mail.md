# I22: a stranger could file mail in Sent

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** Mail for `user+Sent@` went to Sent.
- **Cause:** A detail chose any folder.
- **Fix:** It chooses none that is, or lies under, Sent, Drafts or Trash, by special use or by a usual name. `lmtp.file_by_detail` turns the rest off. The detail stays in the identity of the delivery, so sides that differ in that key still know a retry.
- **Test:** test/sieve/recipient_test.go.
