# HL6: status says OK though the survivor has never heard of the stand-in that has its peer's mail

**Open.**

- **You see:** After a healing, recent mail is missing, and status says OK.
- **When:** The survivor's agent can't write its configuration, and the lost side had moved to a new stand-in.
- **What to do:** Mend that agent: its log says why. The mail then comes.
- **Found by:** [a reading](../checks/hosts-and-healing.md).
- **Cause:** status is the sides' word, and only the order knows (`Order.Unread`). It keeps both stand-ins until the survivor has followed.
- **A lead:** have `status --fleet` read the orders, and the healer page once one has been unread for a grace.
- **Test:** `TestStatusIsNotOKWhileTheSurvivorHasNotHeardOfAStandIn` in test/agent, with `-long`, which is expected to fail.
