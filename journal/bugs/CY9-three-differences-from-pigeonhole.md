# CY9: three unlisted differences from Pigeonhole

**Fixed.** 1.1.0 has them too.

- **Found by:** an independent test of scripts and clients, beside `sieve-test`.
- **Showed:** `hasflag "${x}"` was false for mail that had B, where x was "A B". `body :text` matched text behind a `>` in a quoted HTML attribute, and missed text in a CDATA section.
- **Cause:** `hasFlag` split its keys before variables were put in. The pattern for markup ended a tag at any `>`, and took CDATA for a tag.
- **Fix:** the keys are split afterwards too, and the pattern knows both.
- **Cost:** the pattern is a little longer. Its speed was not measured.
- **Test:** those marked `Bug CY9`, in `sieve`.
