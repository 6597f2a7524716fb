# PR3: `backup --encrypt-to ""` wrote all mail in clear text

**Fixed.**

- **Found by:** an independent test of the operator's commands.
- **Showed:** a cron job whose `$KEY` was not set wrote a plain backup, and exited with 0.
- **Cause:** the parser makes an empty list of an empty value, which is how a flag that was left out looks. Every optional flag and argument had the same hole: an empty `--pair`, `--key`, `--namespace` or account widened its command.
- **Fix:** `strictValues` wraps the decoder of every flag and argument, so a new flag has the rule too. It refuses an empty value, and an empty item of a list. It also refuses a second `--user`, `--key` or the like, which replaced the first without a word. An empty variable of the environment still counts as not set.
- **Cost:** a script that passes `--flag ""` for "none" must leave the flag out. `--encrypt-to` still splits at commas, as its help has always offered that.
- **Test:** `TestEveryFlagRefusesAnEmptyValueAndKeepsCommasInText` goes through all flags; `TestNoPartOfACommandLineIsDropped`.
