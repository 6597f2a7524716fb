# CN14: a slow database deferred a known account's mail, if the address had a `+`

**Fixed.** Rank 2.

- **Found by:** an independent test of logins and connectors.
- **Showed:** With queries of 0.7 s, half of 100 deliveries got 451.
- **Cause:** The fix for F14 asks the database about each such address. Only an outage let the last listing stand.
- **Fix:** Deliveries for one address share a question, and if that times out, after 2 s, the database's last word stands.
- **Cost:** A row that no listing had seen could be taken for a detail. So since 1.3.0 [a tag's first use waits for the next listing](../plus-addresses.md).
- **Weighed:** To remember a denial until the next listing. That brings F14 back beside a healthy database.
- **The first fix** had a timer of its own, of 1.5 s, and could give the mail of a new `smith+jones@` to Smith in three more ways. A yes that came between 1.5 and 2 s was dropped.
  A yes was forgotten if the next question timed out before a listing. And two slow failures, with SM3's retry, passed for a timeout.
  Now the timer, of 2.5 s, outlasts the question's own, a yes stands until a no, and a failure beside a database that answers the probe gives 451.
  Those were shown on a fake clock. One try on real processes, with queries of 0.85 s, did not show the first. By reading, no login and no bounce goes by this answer.
- **Test:** `TestASlowDatabaseDefersNoDetailThatItHasDenied`, `TestASlowOrFailingQuestionGivesNobodyAnothersMail`.
