# SA1: neither side serves an account that one side has set aside

**Open.** Rank 2. It breaks D15, but only after another bug has struck.

- **You see:** One account gets `NO [UNAVAILABLE]` on both sides.
- **When:** One side has met an error in it, and both have set it aside.
- **What to do:** [Restart or stop that side](../../docs/runbook/set-aside.md).
- **Found by:** the review of 392500eb, in [the runbook](../../docs/runbook/set-aside.md).
- **Showed:** while every step of one account panics on one side, the healthy side refuses that account's IMAP too.
- **Cause:** an account is set aside on both sides. They are still linked, so neither may serve it alone.
- **Tried:** one side served it as if it were alone. [That failed](../cures-that-cost-more.md) in the simulator.
- **Test:** `TestAHealthySideServesAnAccountThatItsPeerHasSetAside`, which is expected to fail. It injects the panic, as nothing is known that keeps an account aside on an unchanged server.
