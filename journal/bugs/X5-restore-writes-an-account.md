# X5: one pair could write an account by way of `account restore`

**Fixed**, as it is [F9](F9-restore-of-a-forged-record.md). Test: `TestAPairCanNotWriteAnAccountByWayOfARestore`.

- **Found by:** the review of 101206c.
