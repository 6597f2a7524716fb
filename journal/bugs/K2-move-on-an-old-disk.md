# K2: damaged metadata destroyed mail that was moved away from a deletion

**Partly fixed.**

- **Showed:** apart, one side moved a message and the other deleted it. If the mover was then recovered, restored or replaced, the message was gone.
- **Cause:** only the mover rescued, on storing the tombstone, and an old disk never stores it.
- **Fix:** when a side learns that its peer's disk is lost, it marks its deletions that this disk never stored (`Message.Unheard`). A late disk's move rescues from those, and from no later one.
  If the move had crossed already, the old disk rescues from its doubted facts when the marked tombstone comes.
  The mark is a fact, so it outlives rebuilds. It bears the stamp of the rebuild before, so a disk that was lost earlier rescues nothing. A replaced machine sends the bodies of what it has moved. The model of moves finds no fault in this rule, in six sets of bounds with millions of states.
- **Cost:** those tombstones, and the rescued copies', are kept for good. New fields in a message's fact, a change and an account's head.
- **Test:** `TestBugK2...` and the guard `TestBugZ2...` (`node`); the simulator's `turnUpLate`. Both checkers now demand the rescue.
- **Attack:** two things broke. A lost disk whose clock had been ahead revived mail that was deleted at a later loss: a moved message now travels with the last rebuild that its disk had seen, which no clock affects.
  And the marks go when an account moves to another pair, so a late disk's move was dropped: the old pair now keeps that message, and its status names it (`TestBugK2AFastClock...`, `TestBugK2AMoveOnALateDisk...` in `merge`).
- **Left:** a move that crossed just before its disk was lost for good, or replaced with its machine, rescues nothing (`TestBugK2AMoveThatCrossedBefore...`, expected to fail). The side that deleted the message has let its body go.
  A cure must keep every deleted body until the peer has stored the deletion, and a machine must hand over what it was told is safe. The simulator excuses just that.
