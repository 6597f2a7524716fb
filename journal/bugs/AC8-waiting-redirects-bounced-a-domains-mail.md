# AC8: one user's waiting redirects made their domain's mail bounce

**Fixed.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** With the relay down, mail for another, empty account got 552.
- **Cause:** The domain's sum has mail in transit, but only the recipient's own made a refusal temporary.
- **Fix:** A domain counts its accounts that have mail in transit. While there is one, and it is the domain that limits the recipient, the reply is 452.
- **Cost:** That holds even if the message wouldn't fit afterwards.
- **Test:** `TestNoMailBouncesForRoomThatAnothersRedirectsTake`.
