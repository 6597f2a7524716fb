# G5: a message with a sound copy stayed hidden for good, and status said OK

**Fixed.**

- **Found by:** whoever made [the attack on storage](../checks/attack-storage.md).
- **Showed:** a's disk failed for a moment as b fetched a body, so b called the message lost. b's disk was replaced before it asked again. Both disks then had the body, no client saw the message, and `loss` and `verify` named nothing.
  Also: if a large body could be tested but then not read as it was sent, its delivery got a 250, though neither disk could read it.
  And a side that had stored such a fact, but lost its link or its power before it had listed the body, hid the message and named nothing.
- **Cause:** "lost" is a replicated fact, but only a side's own list of losses ever took it back. That list goes with its disk, or with damaged metadata. And the sender marked nothing for a read that failed part way.
- **Fix:** a side that is sent such a fact compares its own copy with its id, and shows the message again if that is sound, or else lists it at once. So does the scrub, for every such fact: after a crash between the fact and that look, it is the peer that names the message until then. A sender whose read fails tests its copy before it answers.
- **Cost:** one more lookup for each account in a scrub. Beside a peer on 101206c that has [G3](G3-own-disk-blamed-on-the-peer.md)'s fault, a large message gets a new UID at each try, where it stayed hidden.
- **Test:** the tests marked `Bug G5` (`stories`).
- **Attack:** over 2,000 random stories of failing reads and rot on either side, cuts, power cuts, deletions, scrubs, and empty, old and recovered disks. Each message was shown or named on both sides,
  the numbers stood still once the faults had ended, no withdrawn UID came back, and all returned when its body was supplied. A replaced machine and a move were only thought through.
