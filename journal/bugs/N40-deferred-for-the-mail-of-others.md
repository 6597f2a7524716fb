# N40: ordinary mail was deferred for other accounts' burst

**Fixed.** It came with [R9](R9-flooded-accounts.md)'s refusal, and was never released.

- **Found by:** [the attack on waits and snapshots](../checks/attack-waits.md).
- **Showed:** an account took ten small messages a second, a tenth of a link of 32 KB/s. A mailing list then reached 1,500 others. Of that account's 257 deliveries, 167 got `451 4.2.1`, and none of the list's did.
- **Cause:** an account counted as flooded once 32 of its changes were unconfirmed. Any busy account gets there behind a queue, whoever made that.
- **Fix:** only deliveries beyond 32 at a time, to one account, are deferred. Slowing is enough for fewer. An MTA with 20 connections to a side never meets the refusal.
- **Cost:** a flood still gets in 13 messages a second. Its readers' longest wait at 16 KB/s went from 9.5 s in 24 runs to 10.7 s in 30.
- **Left:** a sender with no limit on its connections can meet it on a wide link too, if that is long. After a stall of over a second and that list, 1 to 5% of the mail to an account with 20 to 50 a second was deferred, at round trips of 150 to 300 ms. At 80 ms none was.
- **Test:** `TestABurstForOtherAccountsDefersNoOrdinaryMail`.
