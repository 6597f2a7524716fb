# DC1: One pattern with a bounded gap deferred an honest message for good

**Fixed.**

- **Found by:** an independent test of the fixes to Sieve. LM6's second fix had caused it.
- **Showed:** `body :text :regex "[0-9].{0,40}(bitcoin|wallet)"` gave a message with a 6 MB table a 451 at every try.
- **Cause:** nearly every character made a new set of paths, and remembering one costs six times its steps.
- **Fix:** a walk whose memory has filled four times goes on without it. And a body that is too much for a user's script fails that script, so the mail is kept.
- **Cost:** a sender can void a user's script that has several such patterns, with megabytes of text. The operator's scripts still run.
- **Test:** `TestAPatternWithManySetsOfPathsCostsOnlyItsSteps`, `TestABodyThatIsTooMuchIsDeferredOnlyForTheOperatorsScripts`.
