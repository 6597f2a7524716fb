# H7: a message that both sides move at once, to different accounts, ends in both folders

**Fixed on a linked pair.** Between sides that are apart it is the rule: two moves make two copies.

- **Found by:** whoever made [the attack on the front ends](../checks/attack-front-ends.md).
- **Showed:** two sessions, one on each side, move one message to different folders, at least one in another account. Both get OK, and both folders have it. On a linked pair that took two commands within about a round trip: 46 of 50 pairs that were sent together.
  [The manual](../../docs/shared-folders.md) has always said so, but D27 says "doubles nothing" with no such limit. Nothing is lost, and no folder has it twice.
- **Cause:** each side decides a MOVE by itself. Within an account the later move wins in the merge. A message in another account has a new identity in another log, and no merge sees both.
- **Fix:** a MOVE to another account first *claims* its UIDs from the peer ([claim.go](../../internal/core/protocol/claim.go)). The peer holds back its own moves of those, and sends any that it has made. The later MOVE then finds the message gone, as on one server.
  If two claims cross, home's goes first. A claim is only in memory and only delays a command, so it can lose nothing.
- **Cost:** a round trip for each part of a MOVE to another account, and as long as a delivery waits if the peer is slow. A MOVE within an account sends nothing more, and waits only if the peer has claimed one of its messages: half a lease at most for each claim.
  Messages on the link have three new fields (tags 29 to 31), which a peer of version 11 is never sent. An earlier build of version 12 ignores them, so each such MOVE beside it waits for `peer.wait`.
- **Test:** the tests marked `Bug H7` and `TestRivalMovesLoseNothingWheneverTheLinkBreaks` (`stories`). The simulator makes no claims.
- **Attack:** nothing broke. Six sessions moved mail at random, both ways between two accounts, through hang-ups, cuts, a slow peer and restarts: none was lost, none doubled on a sound link, and no account stayed busy. Also tried: a wiped or restored peer, a promotion at the join, and real servers of 101206c and 2fa5c33 as the peer.
  A MOVE of 8,192 messages to another account takes up to half as long again: 1.7 s for 1.2 s at a round trip of 20 ms, and 10 s for 7 s at 150 ms.
- **Again:** an independent test of the known limits doubled a message with a stall of 0.7 s, as a claim that lapsed let the MOVE go on. Now a MOVE waits for a little over a lease, and then gets `NO [INUSE]`. A shorter wait would refuse moves whenever the peer dies.
  So beside a slow peer such a MOVE waits up to 2.25 s, and may fail. `TestRivalMovesOnAStalledLinkLeaveOneMessage` has the wait, and `TestAClaimThatLapsesOnALinkLetsNoMoveGoOn` (`protocol`) the refusal.
- **The rule:** both moves are still made if the sides are apart, or if the link breaks during them. Each folder then has the message once, as its user asked (`TestTwoMovesToTwoAccounts...`).
- **Tried:** for that remainder, nothing was built. A side must take the command whatever happens to its peer (D15), so it can neither wait nor refuse. Dropping one copy afterwards can lose the mail: its readers may have deleted the other as a double, and no step spans two accounts to notice that. [E3](E3-drop-of-the-last-copy.md) and [H3](H3-double-in-a-parted-twin.md) lost mail so within one.
