# F5: the last import of all accounts deleted the public folders, and said "0 changes"

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** the runbook's own steps emptied the public account, with exit 0.
- **Cause:** a run took every imported name that it didn't list for deleted, whichever namespace had brought it.
- **Fix:** `Arrival.Source` keeps the namespace, and a run deletes, changes and shares only its own. Two namespaces with mail under one name fail that folder. Folders are deleted last, only if none has failed, and each is counted and named.
- **Cost:** a new field on disk and on the link. A folder that an earlier release imported, and that no run has met since, is kept with a note.
- **Test:** the tests marked `Bug F5` (test/clients), both directions and the clash of names.
- **Attack:** held, in the walk from a real Dovecot (`TestMailSurvives...`). Beside it was [C1](C1-import-misses-part-of-a-namespace.md).
