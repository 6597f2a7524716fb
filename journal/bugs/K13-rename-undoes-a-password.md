# K13: a rename on one side undid a new password on the other

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** After the sides met, both took the old password. A removal and a restore did the same, and a rename also undid `--remove-member`.
- **Cause:** The later command's entry won as a whole, and settings were copied by the peer's name for the account.
- **Fix:** The password has a time of its own, as the settings have. Both are copied by key, and the password also into a removed account's saved line.
- **Cost:** Format: `password_at` in the history.
- **Test:** the tests marked `Bug K13`. `TestARenameOutlastsWhatASideDidApart` asserted that the old password came back, and now wants the new one.
- **Attack:** Random commands in random orders of hearing lost the new password in 2 stories of 100: when both sides removed the account, or one removed or renamed what the other had renamed. It was also lost if a side listed its lines between saving them and its history. One function now chooses the password, and a change counts as heard only with its line. 4,000 stories pass, and 250 are in the test.
- **Flake:** Its control failed once at a load of 120, and was not reproduced. By reading, a login just after a new link went by the old file if no round had found the link gone, or the first round took over 1 s. It now waits for a round on that very link, for up to 2.5 s.
- **Second attack:** a login that came in a side's first second waited only for that second, and then took the old password. It now waits for the round too, so for up to 3.5 s in all. `TestALoginAtTheStart...`.
