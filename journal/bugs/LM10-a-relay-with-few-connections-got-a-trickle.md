# LM10: a relay that allows fewer than eight connections got three redirects each 15 s

**Fixed.**

- **Found by:** an independent test of deliveries.
- **Showed:** a relay that answered a fourth connection with 421 got 21 to 24 of 200 redirects in a minute.
- **Cause:** one failed connection ended the round for all workers, and counted as an outage, with a pause that doubled.
- **Fix:** such a worker ends alone, unless it is the last, and its place stays empty for a second. A round in which the relay took anything resets the pause.
- **Cost:** while the queue is long, such a relay has a few connections a second to refuse. The log says so once a minute.
- **Test:** `TestARelayThatAllowsOneConnectionGetsTheQueueOverIt`.
