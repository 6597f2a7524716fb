# B23: parts of a regular expression were taken for plain characters

**Fixed.**

- **Found by:** an independent check of the front ends.
- **Showed:** a rule with `:regex "#[0-9]{,2}x"` or `[[.a.]]` was accepted, and did not match what it does in Pigeonhole (D26).
- **Cause:** Go's parser knows neither, and has no error for them.
- **Fix:** `{,n}`, `[.x.]` and `[=x=]` are respelled first. If the result doesn't compile, as with `.{,2000}`, the script is refused.
- **What failed first:** such a pattern was read as plain characters, so that a stored script would go on running. An independent test then showed `if not header :regex "subject" "^ticket.{,2000}$" { discard; }` discarding every ticket.
- **Cost:** stored rules that have one begin to match. They count for their true size, so a script at the limit for all its patterns could now be over it, and leave its mail in INBOX. So does a stored script that is now refused; status warns of it.
- **Test:** `TestRegularExpressionsAreReadAsInPigeonhole`, and `TestARepeatIsNeverTakenForPlainCharacters`. That replaces `TestAStoredScriptStillRuns`, which asked for the wrong reading of the same three patterns.
- **Not changed:** `\d`, whole characters, case beyond ASCII, and the rest of [the list](../../docs/sieve.md#beside-pigeonhole). Scripts that were written here may rely on those.
