# SJ1: a UID that `declare-gone` withdrew comes back if that side is lost

**Open.** It takes a mistaken declaration, an acknowledgement that the break has cut off, and the loss of the declarer's disk before the sides meet.

- **You see:** A client lacks a message from just before an outage, until it fetches the folder again.
- **When:** `declare-gone` was run though the peer was only cut off, and the side that ran it then lost its disk.
- **What to do:** Have the clients that used that side meanwhile fetch their folders again.
- **Found by:** the simulator's act for [small jumps](../small-jumps.md), in 2 of its first 100 seeds. It shows with wide jumps too.
- **Showed:** b stores the verdict that gives a message UID 1, and the link ends before a hears that. a declares b gone, and shows the message as 262,146. a is lost, and b goes on with UID 1, below the UIDNEXT that a's clients saw. No UID names two messages.
- **Cause:** a must withdraw what it doesn't know b to have. b takes the same verdict for agreed, so its rebuild withdraws nothing.
- **Test:** `TestAUIDThatALostDeclarerWithdrewStaysGone`, which is expected to fail. The act now leaves no verdict on its way in that one case.

| option | verdict |
| --- | --- |
| The declarer keeps the UIDs of a verdict that is on its way. | No. If that never arrived, the lost peer may have shown a higher UIDNEXT without them, which is the usual case of a true loss. |
| The survivor withdraws its last verdict's UIDs too. | Not built. Without the witness it can't tell that its peer had declared, so every lost machine would renumber the last mail of every folder. With the witness it can, but a follower would have to store where each folder's last verdict began. |
