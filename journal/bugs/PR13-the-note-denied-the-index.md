# PR13: `config from-dovecot` said that there is no full-text index

**Fixed.**

- **Found by:** an independent test of `config from-dovecot`.
- **Showed:** that note, for `fts = xapian`.
- **Cause:** it was older than the index.
- **Fix:** it names the index, and what that leaves out.
- **Cost:** none.
- **Test:** `TestTheNoteOnFullTextSearchNamesOurIndex`.
