# CW1: a new disk was "current", and yet could not serve alone

**Partly fixed.**

- **You see:** Some accounts get no IMAP on a new disk.
- **When:** It is current but not yet safe, and is cut off from its peer.
- **What to do:** Send clients to the other side until the pair is safe.
- **Found by:** test/check, in one run.
- **Showed:** status called a rebuilt side current, and the link was cut. That side deferred mail for `+Work`, and answered no IMAP until the link was back.
- **Cause:** two states lead there, and that run's record doesn't say which it was.
  1. Status said "current" before the disk's record said that the rebuild had ended. Until then an account with no records counts as one that has yet to come.
  2. An account whose bodies are still crossing is not served alone. That also held up deliveries, which need only its records.
- **Fix:** a side is current only once that record is written. Deliveries no longer wait for the bodies. test/check's allowance for that 451 is gone.
- **Cost:** "current" comes one sync later after a rebuild, and not while an account is set aside in it.
- **Test:** `TestANewDiskIsCurrentOnlyOnceItKnowsThatItHasEveryAccount`, `TestANewDiskThatIsCurrentTakesRetriesAloneThoughItLacksBodies`.
- **Left:** between "current" and "safe", a new disk that is cut off still refuses IMAP for each account that lacks a body, and status is critical for that.
  It could serve them only by withdrawing the UID of each such message that a client fetches, which early in a rebuild is nearly all. `declare-gone` chooses that.
