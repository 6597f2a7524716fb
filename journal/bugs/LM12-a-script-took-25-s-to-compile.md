# LM12: a script within the limits took 25 s to compile

**Fixed.**

- **Found by:** an independent test of deliveries.
- **Showed:** CHECKSCRIPT with 155 patterns like `\Q[\.[\.\E` kept a core busy long after its client had gone.
- **Cause:** for each `[` with no `]`, the search for a pattern's pieces read to the end and then began again.
- **Fix:** such a bracket takes the rest of the pattern, and `\Q...\E` is one piece. So compiling is linear in the script.
- **Cost:** none.
- **Test:** `TestAPatternIsScannedOnce`.
