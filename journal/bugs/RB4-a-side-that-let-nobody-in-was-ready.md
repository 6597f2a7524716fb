# RB4: a side that let nobody in was ready, and took the clients from one that worked

**Fixed.** Rank 2.

- **Found by:** an independent test of status, the alerts and the runbook.
- **Showed:** A new machine had an account file with no accounts. `/readyz` said 200, so HAProxy sent it everybody.
- **Cause:** Readiness did not look at a lone pair's accounts.
- **Fix:** A side is hindered if it lacks several lines that its peer has, and over a tenth of all. With none of them, status is critical.
- **Weighed:** Any missing line. Then each line that is copied by hand would move all clients, and names that both files lack would hinder both sides for good.
- **Cost:** Below that share the side stays ready, those users are put off there, and status warns as before.
- **Test:** `TestOnlyASideThatLacksManyOfItsPeersAccountsIsHindered`.
