# K2: damaged metadata destroyed mail that was moved away from a deletion

**A limit.** It is fixed, but for a disk that fills, and for `keep_deleted = 0`. [The manual](../../docs/limits.md#1-what-only-one-disk-holds) states those, and `TestAMoveThatHasCrossedOutlastsItsMachine` shows that the loss is named.

- **Found by:** the review of 101206c.
- **Showed:** apart, one side moved a message and the other deleted it. If the mover was then recovered, restored or replaced, the message was gone.
- **Cause:** only the mover rescued, on storing the tombstone, and an old disk never stores it.
- **Fix:** when a side learns that its peer's disk is lost, it marks its deletions that this disk never stored (`Message.Unheard`). A late disk's move rescues from those, and from no later one.
  If the move had crossed already, the old disk rescues from its doubted facts when the marked tombstone comes.
  The mark is a fact, so it outlives rebuilds. It bears the stamp of the rebuild before, so a disk that was lost earlier rescues nothing. A replaced machine sends the bodies of what it has moved. The model of moves finds no fault in this rule, in six sets of bounds with millions of states.
  A tombstone that meets a move also keeps the moved fact, and holds on to the body, until the deletion is agreed (`ledger/escape.go`). If the mover's disk is lost first, the deleting side rescues it at the rebuild, and pins the copy.
  A late disk that had gone on to delete the message takes that copy too. The model, with this rule added, loses no move that has crossed. It does keep a message that the mover had gone on to move back into the deletion's folder, if only the first move had crossed. At the rebuild the pair's records are the same as if there had been no second move, so no rule can do better.
- **Cost:** those tombstones, and the rescued copies', are kept for good. New fields in a message's fact and record, a change and an account's head.
- **Test:** the tests marked `Bug K2` and the guard `TestAnOldDisksMoveRevivesNoMailThatWasDeletedLater` (`stories`); the simulator's `turnUpLate`. Both checkers now demand the rescue.
- **Attack:** two things broke. A lost disk whose clock had been ahead revived mail that was deleted at a later loss: a moved message now travels with the last rebuild that its disk had seen, which no clock affects.
  And the marks go when an account moves to another pair, so a late disk's move was dropped: the old pair now keeps that message, and its status names it (`TestAFastClock...`, `TestAMoveOnALateDisk...` in `merge`).
  A second attack broke three more. A busy follower's acknowledgement overtook its rescue, and the leader let go of the move: the rescue now goes first, whatever the window (`TestARescueBehindAFullWindow...` in `protocol`). That can send more than a window at once.
  A late disk's deletion spared the rescued copy if it had moved the message again first, as to Trash. And it took a rescued double, if it only retold the drop (`TestALateDeletion...`, `TestALateTombstone...` in `merge`).
  When a replaced machine took the rescued copy, that deletion crossed ahead of the copy that it had made first. It is fixed with [U10](U10-deletion-overtakes-copy.md)'s variant.
  A third found that both sides said "caught up" a round trip before a rescued message's body had crossed. That body now counts as backlog, though it is still pulled first (`TestAMoveWhoseBody...` in `test/stories`).
  And a deletion that [N6](N6-copies-of-copies.md) had logged again got no mark if the lost disk had confirmed its first line, which is left out (`TestAMoveRescuesFromADeletionThat...` in `merge`).
- **The last part:** if the deleting side had collected the body before the move crossed, the mover's disk had the only one. Lost in the next round trips, it took the message with it.
  Each side now [keeps deleted mail](../deleted-mail.md). A deletion that the peer has not confirmed neither expires nor gives way to a crowded disk (`TestAMoveThatHasCrossedADeletionOutlastsItsDisk`).
- **Left:** on a full disk that body does go, as new mail comes first (D3, D30). With `keep_deleted = 0` it goes at once. The pair then names the message as lost, and a late disk or a backup brings it back.
- **Tried:** we first kept deleted bodies only while apart, and gave that up because three tests wanted a lone side's space back within a minute. We wrote that no rule could save the message.
  That was wrong: those tests asked for more than a user needs, which is the space before mail is deferred.
  Not built: holding the move back until its body is here. That would pass the test, and lose the same mail without naming it.
- **Tried for what is left:** we had `giveWay` keep unconfirmed deletions on a full disk. `TestAnUnconfirmedDeletionGivesWayOnlyToNewMail` failed: a lone side that is full then frees nothing, whatever its users delete, and defers all mail until its peer is back.
  That takes two faults, and the loss takes three and a crossing. Nothing on that side says which messages the peer has moved.
  For `keep_deleted = 0` we had a side bin its own deletions until the peer confirms them. The script then held, but five stories failed, such as `TestResume` and `TestASoundSideCollectsWhileItsPeerIsHalfRebuilt`: a side without a sound peer frees no space.
  D30 promises that space after `keep_deleted`, and D51 that nothing is kept with 0, while this loss needs the disk that had the only copy. So it was not kept.
