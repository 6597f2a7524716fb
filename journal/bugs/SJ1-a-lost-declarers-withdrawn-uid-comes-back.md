# SJ1: a UID that `declare-gone` withdrew comes back if that side is lost

**Partly fixed.** What is left takes a mistaken declaration, an acknowledgement that the break has cut off, and the loss of the declarer's disk and witness before the sides meet.

- **You see:** A client lacks a message from just before an outage, until it fetches the folder again.
- **When:** `declare-gone` was run though the peer was only cut off, and the side that ran it was then lost with its witness. Its status had warned of withdrawn UIDs.
- **What to do:** Have the clients that used that side meanwhile fetch their folders again.
- **Found by:** the simulator's act for [small jumps](../small-jumps.md), in 2 of its first 100 seeds. It shows with wide jumps too.
- **Showed:** b stores the verdict that gives a message UID 1, and the link ends before a hears that. a declares b gone, and shows the message as 262,146. a is lost, and b goes on with UID 1, below the UIDNEXT that a's clients saw. No UID names two messages.
- **Cause:** a must withdraw what it doesn't know b to have. b takes the same verdict for agreed, so its rebuild withdraws nothing.
- **Fix:** the witness already kept the UIDs that a side takes from damaged messages, for the peer to honour in the rebuild. It now keeps a declarer's too, if the peer can have had them, up to 65,536 in all. That also covers agreed UIDs whose bodies were not confirmed.
- **Test:** `TestAUIDThatALostDeclarerWithdrewStaysGone`, and the act, which leaves verdicts on their way again unless the witness is to be lost. `TestAUIDThatADeclarerWithdrewStaysGoneWithoutItsWitness` is expected to fail.

| option for what is left | verdict |
| --- | --- |
| The declarer keeps the UIDs of a verdict that is on its way. | No. If that never arrived, the lost peer may have shown a higher UIDNEXT without them, which is the usual case of a true loss. |
| The survivor withdraws its last verdict's UIDs too. | No. Without the witness it can't tell that its peer had declared, so every lost machine would renumber the last mail of every folder. |
| The same, only if the registrar has refuted the survivor. | Not built. A follower would have to store where each folder's last verdict began, and a lone pair gains nothing. |
