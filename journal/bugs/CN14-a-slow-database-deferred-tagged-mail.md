# CN14: a slow database deferred a known account's mail, if the address had a `+`

**Fixed.** Rank 2.

- **Found by:** an independent test of logins and connectors.
- **Showed:** With queries of 0.7 s, half of 100 deliveries got 451.
- **Cause:** The fix for F14 asks the database about each such address. Only an outage let the last listing stand.
- **Fix:** Deliveries for one address share a question, and after 1.5 s the last listing stands.
- **Cost:** Beside so slow a database, F14's limit for an outage applies: a row that no listing has seen may be taken for a detail.
- **Weighed:** To remember a denial until the next listing. That brings F14 back beside a healthy database.
- **Test:** `TestASlowDatabaseDefersNoDetail`.
