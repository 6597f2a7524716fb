# L44: config check passed what the server then refused

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** "is good" for a name that the database listed twice, whose mail then got 451. Three of TOML's errors named Go's types, or half a character.
- **Cause:** The command counted rows, and only printed what was wrong with them.
- **Fix:** It runs the server's own `Reconcile` on the side's copy, and fails for each refusal and hold. It also fails for ports that clash, and for a data folder or witness that is the wrong kind of file.
- **Left:** It doesn't open the data folder, which a running server has locked. In a fleet it doesn't compare the rows with the directory.
- **Test:** `TestConfigCheckFailsForRowsThatTheServerRefuses`, `TestConfigCheckFailsForWhatStopsAStart`, `TestErrorsNameTheLine`.
