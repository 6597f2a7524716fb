# K13: a rename on one side undid a new password on the other

**Fixed.**

- **Showed:** After the sides met, both took the old password. A removal and a restore did the same, and a rename also undid `--remove-member`.
- **Cause:** The later command's entry won as a whole, and settings were copied by the peer's name for the account.
- **Fix:** The password has a time of its own, as the settings have. Both are copied by key, and the password also into a removed account's saved line.
- **Cost:** Format: `password_at` in the history.
- **Test:** `TestBugK13...`. `TestARenameOutlastsWhatASideDidApart` asserted that the old password came back, and now wants the new one.
