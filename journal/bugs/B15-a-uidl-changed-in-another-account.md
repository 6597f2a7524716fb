# B15: a MOVE to another account and back changed the POP3 UIDL

**Partly fixed.**

- **Found by:** an outside tester of the clients and connectors.
- **Showed:** a client that leaves mail on the server downloaded the message again (D23).
- **Cause:** the message gets a new identity in each account, and the handoff carried no UIDL.
- **Fix:** it carries one that came from an identity.
- **Cost:** 32 bytes in such a message's record. An earlier build that files the handoff gives it a new UIDL.
- **Test:** `TestBugB15...` (`merge`).
- **Left:** an imported UIDL still changes. It is made of a UID and a UIDVALIDITY, so the other account may have it for other mail, and its client would never download one of the two. That is worse, so it was not built. `TestBugB15SoDoesAnImportedOne` is expected to fail.
