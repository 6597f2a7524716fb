# H5: a script discarded or rejected untidy mail that it keeps in Pigeonhole

**Fixed.**

- **Found by:** whoever made [the attack on the front ends](../checks/attack-front-ends.md).
- **Showed:** in a comparison with Pigeonhole (D26). `if not address :is "from" "john@x" { discard; }` discarded mail from `Doe, John <john@x>`. `header :contains "subject" "a b"` missed a subject that was folded there with a tab.
  `date` found nothing in a folded date, and `body :is ""` matched a multipart whose boundary never came, whatever text it had. In `:regex`, `\<` and `\>` were plain characters.
- **Cause:** one broken address hid all others in its field. Dates went through Go's strict parser. The empty part that IMAP's grammar needs counted as content, and so did the body that a bare header lacks.
- **Fix:** a field's sound addresses count, with their quotes. A tab that folds a field is a space, and decoded text loses its trailing space. Dates are read as for SORT. XHTML is text, and a body or part that isn't there matches nothing. `\<` and `\>` match the start and the end of a word.
- **Cost:** scripts file such mail differently than at 101206c.
- **Test:** `TestUntidyMailIsTestedAsInPigeonhole` (`test/sieve`).
- **Attack:** 90 untidy fields and bodies and 1,000 random patterns, before and after the fix, against Pigeonhole. **The fix did harm:** it took `\<` and `\>` for either edge of a word, so a script that discards on `\<\>`, meant for bounces, discarded all mail.
  Each is now its own edge, though a group's capture still goes by either. `body :is ""` also still matched a part that is only a header. Both are fixed. What else differs is dates and addresses that Pigeonhole can't read, and this can.
