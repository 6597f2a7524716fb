# I24: SEARCH and Sieve missed text in some charsets

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** No match in `cp932`, ISO-2022-JP-2 or decomposed Hangul, or across a wave dash.
- **Cause:** Labels and sets that the library lacks, and its Windows table for JIS.
- **Fix:** [Charsets](../charsets.md).
- **Test:** internal/mail/message/charset_test.go.
