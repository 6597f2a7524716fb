# EL6: a conditional STORE was carried out a second time, late, and undid a later change

**Fixed.** It holds once both sides have this release: a leader with 1.3.0 uses its own stamp.

- **Found by:** an independent reading of the protocol, shown on real processes.
- **Showed:** the link delayed everything for half a second. A user set `\Deleted` by a conditional STORE and took it off again. It came back, and CLOSE deleted the message.
- **Cause:** the follower had sent the request, went solo, and decided for itself. The leader then carried it out too, under a later stamp than the user's second STORE.
- **Fix:** a request carries the follower's stamp, and the leader uses that. A flag that has a later change stays as it is.
  To wait for the answer before going solo would leave the link that ends, and the command that times out. To void the request would need a word that overtakes it.
- **Other requests,** by reading: a claim changes nothing, and lapses with its link. A slip, a handoff and a delivery have identities, so a second is a retry. A call on the link is not sent again when that ends: its caller gets an error.
- **Test:** `TestARequestThatIsCarriedOutLateUndoesNoLaterChange`.
