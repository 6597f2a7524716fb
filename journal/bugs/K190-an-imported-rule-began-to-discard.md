# K190: an imported Sieve rule began to discard mail

**Fixed.**

- **Found by:** a trial of the manual's limits on real processes, with Pigeonhole.
- **Showed:** a rule with `\d{4}` and `discard` kept "invoice 2026" there. The import had no note, and here "invoice 2027" was discarded.
- **Cause:** our `:regex` has Perl's escapes, and the C library has not.
- **Fix:** the import rewrites a Pigeonhole's expressions to what they meant there, and says so: escapes, backslashes in brackets, `` \` ``, `\'` and `+?`. What it writes means the same in both, so a script can go back. From another server, whose library may be Perl's, it only names the script.
- **A wrong guess:** that `\d` is a `d` there. With the default comparator the library compares it with text in capitals, so it matches nothing, and `\d+` as `d+` would have discarded most mail. It becomes `(.^)`.
- **Options not taken:** to read all expressions as Pigeonhole does would turn round the rules that users have written here. To leave such a script inactive would stop all of its user's filing for one dead rule.
- **Only named, and not rewritten:** an expression that is computed, that has letters beyond ASCII, or that counts single characters, as `^.{0,40}$` does. There a character is a byte, and Go's expressions can't say that.
- **Test:** `TestARewrittenScriptMatchesWhatItDidInPigeonhole`, which runs 36 expressions on 19 subjects in both, and `TestAPatternThatMayStillDifferIsNamed`.
