# B15: a MOVE to another account and back changes the POP3 UIDL

**Open.**

- **Found by:** an outside tester of the clients and connectors.
- **Showed:** a client that leaves mail on the server downloads the message again (D23). Nothing is lost.
- **Cause:** the message gets a new identity in each account, and the handoff carries no UIDL.
- **Tried:** the handoff carried it. Another tester then lost mail in two ways, with no fault. A UIDL is unique only within an account, so two messages in one inbox had the same.
  And a message that came back passed for the original of a restored copy, which was dropped. That was worse, so it was undone.
- **Test:** `TestBugB15AUIDLOutlasts...` (`merge`) is expected to fail. `TestBugB15MailFromTwoAccounts...` guards against that cure.
