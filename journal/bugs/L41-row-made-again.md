# L41: A row that was deleted and made again opened the old owner's mail

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** With the shipped PostfixAdmin query, a new customer read the old one's mail, and status returned to OK.
- **Cause:** Without ids, any row with the name ended the hold.
- **Fix:** [Only the same password does](../rows-made-again.md), and the examples have ids.
- **Left:** Without ids, a row that no listing has lacked looks like a new password.
- **Test:** `TestARowThatIsMadeAgainWithoutAnIDWaitsForACommand` and `TestPostfixAdminsRowsHaveIDs` in test/accounts; `TestWhoseAccountARowIs`.
