# DC5: A sender's List-Id voided the operator's script

**Fixed.**

- **Found by:** an independent test of the fixes to Sieve.
- **Showed:** with `fileinto :create "Lists/${2}"`, spam with `List-Id: <a//b>` reached INBOX, and not the archive.
- **Cause:** a name that no folder can have failed the script, though the sender had chosen it.
- **Fix:** if variables have made the name, that copy goes to INBOX, and the script goes on.
- **Cost:** Pigeonhole fails the script there.
- **Test:** `TestANameThatTheSenderHasSpoiltSendsOnlyThatCopyToInbox`.
- **Left:** a script that makes an address or a pattern from a sender's words can still be failed by them. The manual says so.
