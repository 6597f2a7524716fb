# DV3: a slip that later lines had overtaken showed private mail to a guest

**Fixed.**

- **Found by:** an independent reading of the deliveries' rules, shown on real processes.
- **Showed:** behind a backlog, mail came to a private folder, and was moved out. The folder was shared, and the mail deleted. The link ended before the deletion had crossed, and on the peer the guest read the mail.
- **Cause:** its lines crossed as an omission and a passage. The peer dropped the passage, as it lacked the message, and then filed the slip in the first folder.
- **Fix:** the omission keeps the last passage, and the slip is filed where that led. Omissions are stored, so this holds after a restart too.
  To file the slip when the omission comes would not do: its body may come later.
- **Test:** `TestASlipIsFiledWhereTheLinesThatOvertookItLeftItsMail`.
