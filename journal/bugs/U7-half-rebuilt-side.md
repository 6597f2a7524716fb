# U7: a half-rebuilt side refused accounts that it had all of

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** the peer was lost in a rebuild, and accounts whose bodies had all come were refused until `resume`.
- **Cause:** bodies are crossed off an account's list only once the pair is current, and nothing looked again while apart.
- **Fix:** a client's call on a side with no link crosses off what has come, up to the first body that is missing.
- **Cost:** that call goes through the account's list once.
- **Test:** `TestASideThatIsBeingRebuiltServesAloneAnAccountThatItHasAllOf`.
- **Attack:** held, with the peer lost at three points of the rebuild, with and without a power cut after ([the attack](../checks/attack-leases.md)).
