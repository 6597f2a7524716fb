# B11: Postfix bounced a redirect with UTF-8 in its header

**Fixed.**

- **Found by:** an independent check of the clients and connectors.
- **Showed:** a script redirected a message whose subject had raw UTF-8, through Postfix, to a server without SMTPUTF8. Postfix bounced it, and it was in no folder (D26). Pigeonhole's redirect arrives.
- **Cause:** Go's SMTP client asks for SMTPUTF8 whenever the relay offers it.
- **Fix:** we write MAIL ourselves, and ask only if an address is not ASCII.
- **Cost:** none.
- **Test:** `TestOnlyAnAddressAsksForSMTPUTF8` (`relay`). The check's case, with a real Postfix, passes too.
