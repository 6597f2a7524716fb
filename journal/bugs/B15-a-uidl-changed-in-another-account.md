# B15: a MOVE to another account and back changes the POP3 UIDL

**Fixed.**

- **Found by:** an independent check of the clients and connectors.
- **Showed:** a client that leaves mail on the server downloads the message again (D23). Nothing is lost.
- **Cause:** the message gets a new identity in each account, and the handoff carries no UIDL.
- **Tried:** the handoff carried it. Another check then lost mail in two ways, with no fault. A UIDL is unique only within an account, so two messages in one inbox had the same.
  And a message that came back passed for the original of a restored copy, which was dropped. That was worse, so it was undone.
- **Fix:** a message remembers its UIDL in each of the last eight accounts that it has left. It takes one again only in that account, and only if no live message has it.
  Such mail passes for no restored copy's original, unless the copy names it. See [the design](../mail-between-accounts.md).
- **Cost:** tag 130 in the fact of a message that has changed accounts, and one reading of an account's messages when mail first comes back to it.
- **Test:** the tests marked `Bug B15` and `TestMailThatComesBack...` (`merge`), which have both of the first cure's harms; `facts-other-accounts.txt`; the simulator's `flagWhileMoved`.
- **Limit:** if one side restores or rescues the message while the other, apart, takes it back, both stay, with one UIDL. So they do if a disk is lost when only its return has crossed. They have the same bytes, which RFC 1939 allows.
