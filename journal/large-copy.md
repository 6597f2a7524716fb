# All of a large COPY, or none

One step for 50,000 copies holds the account for a third of a second, and one for a million for many. So a large COPY was made in parts, and a crash left the parts that were done.

| option | |
| --- | --- |
| Note what has been copied, and delete that after a crash. | It can lose mail. A client may have seen those copies on the other side, copied the rest, and deleted the originals. |
| Note the UIDs, and go on after a crash. | The originals may have gone by then, and those of another account are out of reach. |
| Replicate the COPY as one fact, which each side expands. | Either side could then bring back a copy whose tombstone the other has pruned. |
| **Stage the copies, commit, and file them.** | Until the commit nothing is seen, and a refusal leaves nothing. After it nothing can refuse. |

The staged pages keep their bodies and count against the quota, so twenty COPYs at once can't all fit into the same room. Each original is still read once, and the undoing is gone.
A batch that its command has left is finished by the account's own steps, and its clients wait for that. An old disk drops its batches, whose copies may have been deleted since.

What is left: facts cross in chunks. If the side that copies fails, the other shows the copies that it has until the first is back, as it does for a MULTIAPPEND.
