# K2: damaged metadata destroyed mail that was moved away from a deletion

**Fixed.**

- **Showed:** apart, one side moved a message and the other deleted it. If the mover was then recovered, restored or replaced, the message was gone.
- **Cause:** only the mover rescued, on storing the tombstone, and an old disk never stores it.
- **Fix:** when a side learns that its peer's disk is lost, it marks its deletions that this disk never stored (`Message.Unheard`). A late disk's move rescues from those, and from no later one.
  If the move had crossed already, the old disk rescues from its doubted facts when the marked tombstone comes.
  The mark is a fact, so it outlives rebuilds. It bears the stamp of the rebuild before, so a disk that was lost earlier rescues nothing, unless its clock was ahead. A replaced machine sends the bodies of what it has moved. The model of moves finds no fault in this rule, in six sets of bounds with millions of states.
- **Cost:** those tombstones, and the rescued copies', are kept for good. New fields in a message's fact, a change and an account's head.
- **Test:** `TestBugK2...` and the guard `TestBugZ2...` (`node`); the simulator's `turnUpLate`. Both checkers now demand the rescue.
- **Left:** a move that crossed just before its disk was lost for good, or replaced with its machine, rescues nothing: only that disk had the body still. The simulator excuses just that.
  The marks don't go along when an account moves to another pair.
