# LG5: `declare-gone` sent redirects again that the lost side had sent

**Fixed.**

- **Found by:** an independent reading of what a lone pair does after a lost disk, shown on real processes.
- **Showed:** five redirects went out twice while the stream was being read.
- **Cause:** `DuePost` went by the declaration alone.
- **Fix:** `OpenPost` sends none of the peer's while [the guard](../unread-changes.md) refuses a `Repeat`.
- **Left:** a stand-in that is away is waited for only for ten minutes: a repeat does less harm than a long delay.
- **Test:** `TestALostSidesRedirectIsNotSentAgainBeforeTheStandInIsRead`.
