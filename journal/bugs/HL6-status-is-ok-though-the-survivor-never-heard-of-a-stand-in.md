# HL6: status says OK though the survivor has never heard of the stand-in that has its peer's mail

**Fixed.**

- **Showed:** After a healing, recent mail is missing, and status says OK.
- **When:** The survivor's agent can't write its configuration, and the lost side had moved to a new stand-in.
- **Found by:** [a reading](../checks/hosts-and-healing.md).
- **Cause:** status is the sides' word, and only the order knows (`Order.Unread`). It keeps both stand-ins until the survivor has followed.
- **Fix:** `status --fleet` and `--pair` read the orders, and warn of it. The sides' own status can't know.
- **Test:** `TestStatusIsNotOKWhileTheSurvivorHasNotHeardOfAStandIn` in test/agent, with `-long`.
