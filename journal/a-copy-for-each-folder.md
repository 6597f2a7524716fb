# A copy for each folder

**The problem.** 1.3.0 gave a script's only copy [the delivery's own identity](repeats-in-doubt.md#one-identity-for-an-only-copy), wherever it went. We had thought of one recipient and its retry.
But all aliases share that identity, and so does the copy in INBOX of a filing with several. Two facts of one identity end in one folder, and a deletion takes both.
So a healthy pair dropped 37 to 46 of 50 acknowledged copies ([EL4](bugs/EL4-a-linked-pair-dropped-one-aliass-copy.md)), and six more bugs had that cause. The simulator's check `Misnamed` would have seen it, but had been told to pass over an only copy.

**The rule.** Each folder that any attempt filed in has the message once, until a client moves or deletes that copy.

| option | what came of it |
| --- | --- |
| An only copy's identity depends on the alias. | Not built. DV1, DV2 and K210 need no alias, and two aliases that choose one folder would be two messages. |
| Keep one identity, and file the loser anew when two facts meet in different folders. | Not built. Each side's later lines name the shared identity, so a deletion still takes the wrong copy. |
| Name each copy after its folder, as 1.2.0 did. | It loses nothing, but brings back KN11, KN14 and KN15. |
| That, and drop a double even if the other copy has been moved or deleted. | Not built. The outcome depends on which log crosses first, and the same MOVE on both sides leaves two in one folder. |
| **Name each copy after its folder, with two exceptions that mean one place.** | Chosen; see [copies.go](../internal/core/merge/copies.go). All ten scripts hold. |

The exceptions are those that [were once undone](one-delivery-one-identity.md#a-scripts-copies) for a bug that has been fixed since (CT2):

- The copy that goes where the mail would with no script has the delivery's own identity. That keeps KN11 and KN15 cured.
- A folder that was deleted and made again uses the first one's name. That keeps KN14 cured. It waits for protocol 16, as 1.3.0 would not know such a copy for a double.

A client may also move one attempt's copy to where the other was filed (K210). The side that *filed* drops its own, as one lookup finds that. The side that moved would have to try every folder's identity, for every delivery of a catch-up.

## What it gives up
- **A retry that two scripts file in different folders ends in both.** 1.3.0's manual promised one. But nothing tells that case from a filing that was meant for both, and to delete the copy in Junk took the one in INBOX.
- A script's only copy outside INBOX needs a memo again.

## What went wrong
- We took the rename in KN14 for a matter of dropping doubles. A renamed twin is never merged, so only a shared identity cures it.
- The random test found two mistakes in its first 1,650 seeds. Mail for the account's own name left no memo if an alias had come first, so its retry ran the scripts again; 1.3.0 has that too. And the search for a moved copy was skipped if the first filing had needed no memo.
- At first a copy gave way to any that was moved into its folder, even to one that is named after that folder. The peer may be dropping that one for ours. 8 of 4,000 seeds failed, with the judge as it was.
- A copy also gave way to a move that was taken back, and to one by a side that had both copies ([MV3](bugs/MV3-a-move-that-was-undone-dropped-another-copy.md)). Our random test never put two together.

## What is left
- Beside 1.3.0, and in a backlog from then, an only copy for the account's own name keeps the old identity, with its bugs: or any retry for Junk would outlive its deletion ([MV4](bugs/MV4-beside-1.3.0-a-scripts-retry-came-back.md)). An alias's attempts in one folder are doubles there: one is dropped, unless a client has moved or deleted it first.
- Mail for `user+Folder@` that one side keeps in INBOX, for want of the folder, is one message with the other side's copy in that folder. So it is with no script.
- One side may delete a folder and make it again, while the other renames it, and has a script that files there. Those two copies are one message, in the new folder.
- If the moving side's disk is lost, its move may come after the sides have agreed on the other copy. Both then stay.
