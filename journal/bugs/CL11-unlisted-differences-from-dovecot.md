# CL11: SEARCH FROM missed an address with its quotes, and a part labelled `base64;` was not decoded

**Fixed.**

- **Found by:** an independent test of IMAP clients, beside Dovecot.
- **Showed:** `FROM "\"Doe, Jo\" <jo@example.org>"` found nothing, and `BINARY[1]` returned the base64 itself.
- **Cause:** names were searched only without quotes. An encoding that anything followed was dropped.
- **Fix:** addresses are searched in both forms, so no search that matched has stopped. A part is decoded by its label's first word, if that is a known one. BODYSTRUCTURE stays as clients have cached it.
- **Cost:** after the upgrade each side makes its search index again, and its previews and summaries for searches. Those have each named address twice.
  Taking the quotes out of the pattern would have spared the summaries, but `"jo"` would then match any jo.
- **Test:** `TestAPastedAddressAndASloppyEncodingAreUnderstood`.
