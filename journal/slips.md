# Slips: an answer that waits for no round

A delivery waited for our sync, then for the peer to merge the fact, and then for the peer's sync. On syncs of 10 ms that took 38 ms, as each first waits for the one that is running.
In a catch-up it also waited for the account's join, behind the catch-up's own steps. An account with a long backlog didn't wait, and so was on one disk only.

## The design
The step that files a delivery also makes a **slip**: the lines that it has just logged, as they will travel. The slip leaves at once, behind the pushed body.
The peer writes it under one key, in the frame that has the body, and sends a **receipt**. It runs no step. The round follows as before, and the step that hears those lines drops the slip.

    us:    body, slip ->            our sync -> position ->
    peer:             its sync -> receipt                notice, echo ->      250 once we have both

1. **The 250 needs our ticket, the receipt and the echo.** Whichever is first will do: those, or the peer's merge as before. So no new wait can be longer than the old one's limit.
2. **A slip becomes a notice when the peer hears of our sync,** and before it echoes that. So its readers wait for acknowledged mail, and never for our disk. One position and one echo serve a whole sync.
3. **A slip that outlives its link is filed,** in the account's next step and before anything else: it is merged, and logged as the peer's own. That is an MTA's retry on the other side, with the very same fact. The peer steps those accounts at once, and is not through a later link's queue before that.
4. One whose sync the peer had not heard of was never answered, and is dropped. After a restart the peer can't tell, and files all that have their bodies.
5. **The filed line names the line that it stands for.** Whoever has heard that line, and has no record of the message, passes it over. So a backup or a snapshot with a slip revives nothing.
6. **No slip overtakes a folder, a script or a right** that the peer lacks, unless the peer is being rebuilt and so shows nothing.

| | |
| --- | --- |
| Sieve | The slip has what was filed: each copy with its folder and flags, and the memos. No script runs on the peer. A filing that makes a folder or a post gets no slip. |
| quotas | Filing merges a fact, and asks none. |
| a deletion or a move before the slip is filed | It meets a retry on the other side, and wins. A creation that the log leaves out for its deletion doesn't drop the slip: the deletion does. |
| a retry | It changes nothing, so it has no slip, and waits as before. |
| we lose power | After our sync we have the line, and the peer files the same fact. Before it, nobody was answered. |
| the peer loses power | It loads its slips, and pins their bodies, before anything is collected or served. |
| our disk is lost, or old | The peer has filed the slip before it rebuilds us. So an answer by receipt needs no outbox and no stand-in, even behind a backlog. |
| the peer's is | We have the line, unconfirmed, as before. |
| the peer's disk turns up late | Rule 5. A disk that knows it is old also drops slips from before the retry window, for a line that its sender had forgotten in a crash. |
| "safe", retirement, `may_wipe` | They go by the log, in which the line is unconfirmed until it is merged. A receipt moves neither `Stored` nor `Safe`. |
| erasure, moves between pairs | Each is a step on both sides, behind the line, so the slip has gone. |
| solo, use, the aftermath | They go by notices. |
| 1.2.0; a body that was not pushed; a lagging or silent peer; a copy-only link | No slip. |
| bounds | The peer refuses slips beyond 256 for an account, or 16,384 in all, and says so at once. |

## UIDs after a fault
