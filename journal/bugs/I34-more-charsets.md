# I34: SEARCH and Sieve missed text in some more charsets

**Fixed.**

- **Found by:** [trying odd sources and accounts](../checks/attack-site.md).
- **Showed:** No match in UTF-7, UTF-32, Windows text labelled ISO-8859-1, or under `eucJP-ms`, `cp51932`, `SJIS-win` and `Shift_JIS-2004`.
- **Cause:** The library's tables lack them, and IANA's was asked first.
- **Fix:** [They are read now](../charsets.md).
- **Test:** `TestCharsetsAreReadAsIconvWritesThem`.
