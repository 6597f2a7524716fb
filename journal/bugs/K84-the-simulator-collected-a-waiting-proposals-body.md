# K84: the simulator collected the body of a proposal that waited for its turn

**Fixed.** It was a fault of the simulator's own driver.

- **Found by:** seed 3003004363, in [a run of fresh seeds](../checks/a-million-seeds.md). It fails at 03097b4c too.
- **Showed:** "a crash left a message with no body on either side". Nobody had acknowledged the message.
- **Cause:** the simulator looks for a proposal's body as the frame arrives. This one then waited for the message before it, and a collection took the body, which no record named yet.
  The server looks after it has put the messages in order (`takable`).
- **Fix:** the simulator's collection spares the bodies of proposals that wait so. To look later, as the server does, would have changed what most seeds do.
- **Test:** `TestAProposalThatIsOutOfOrderKeepsItsBody`.
