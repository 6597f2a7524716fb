# LO6: a Sieve repeat with a leading zero was read as plain text

**Fixed.**

- **Found by:** an independent test of B23's fix.
- **Showed:** `not header :regex "subject" "^ticket [0-9]{04}$"` discarded `ticket 1234`. `[[.].]]` matched nothing.
- **Cause:** Go's parser takes such a repeat for characters, and our respelling left out `]`.
- **Fix:** both are respelled.
- **Cost:** such rules begin to match.
- **Test:** `TestRareSpellingsOfAPatternMeanWhatPOSIXSays`.
