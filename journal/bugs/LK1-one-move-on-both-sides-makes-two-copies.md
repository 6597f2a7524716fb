# LK1: one MOVE to another account, made on both sides, makes two copies

**Partly fixed.** It is left after `declare-gone`, and in two rarer cases.

- **Found by:** the last check of 1.2: `twinlab chaos --faults all --timing --duration 0 --seed 48415`, in a flap.
- **Showed:** five shared messages were each twice in one folder, though every command had got OK.
- **Cause:** the two accounts cross separately. A link of 25 ms brought side a the copy that b's MOVE had made, but not the original's deletion. So a listed the message in both accounts.
  Its user moved the copy on, and then the original. Since [U2](U2-second-move.md), a move took a new identity once the earlier copy had left its folder.
- **Fix:** a side that may lack its peer's deletion goes by what has become of that copy (`earlierCopy`, in internal/core/merge/handoff.go).

  | the copy is | the second MOVE |
  | --- | --- |
  | in another folder, from which the mover may take it | moves it back: the later move wins, as within one account |
  | in a third account, in a folder that is closed to the mover, or rescued | gets `NO [INUSE]`, and changes nothing |
  | deleted, marked or lost | makes a new one, as before |

  On a link nothing has changed. No deletion is to come there, so the two are what a lost disk has left.
- **Rejected:** to call the same arrival the same move, and file nothing. That is U2 again: a user who has put the spare in Trash gets OK, and loses the message.
- **Cost:** that refusal, of the whole MOVE. It lasts until the sides link or the peer is declared gone, and for half a retry window at most. COPY and EXPUNGE still work.
- **Second fix:** mail from before a rebuild was always doubled, as its copy might be [a lost disk's spare](MF1-a-recalled-spare-was-lost.md). A live copy that is newer than the rebuild is none, so it is now recalled.
- **Left:** there are two copies after `declare-gone`; if the first move is over half a retry window old; and if the mail is from before a rebuild and its copy has gone on to a third account, as a tombstone doesn't say when its message came.
- **Tried:** a recall after `declare-gone`. If the peer's user has deleted the copy meanwhile, that loses the message, which is MF4. The two have the same records on this side.
- **Test:** those marked `Bug LK1` in `merge`, of which one is expected to fail, and the simulator's `sameMove`.
- **You see:** A message that was moved to a shared folder is there twice.
- **When:** It was moved on both sides, after a catch-up that broke off and `declare-gone`.
- **What to do:** Delete one copy.
