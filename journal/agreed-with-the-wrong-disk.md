# Agreed, but with the wrong disk

The merge forgets what it has noted for a rival change once the peer has agreed: a message's flags in its tombstone, the folders that it has been through, the mail of a deleted folder, and who could read what was put back.
That is sound while the peer is the only maker of rival changes. After a lost disk it isn't: the new disk agrees at once, and the lost one's last changes come later, from a stand-in.
With a stand-in that answers, that takes 1 to 4 s. With one that is away it has no bound.

Two independent tests met this six times: [RD1](bugs/RD1-mail-that-a-late-stream-saved-lost-its-flags.md), [RD2](bugs/RD2-mail-deleted-while-it-passed-for-lost-was-not-kept.md),
[RD3](bugs/RD3-a-delete-took-the-mail-of-a-folder-that-a-late-stream-renamed.md), [RD4](bugs/RD4-a-late-stream-revived-mail-that-both-sides-had-moved-alike.md),
[OG4](bugs/OG4-a-move-to-another-account-passed-an-unread-hold.md) and [OG14](bugs/OG14-a-late-grant-passed-the-shield.md).
The check that all ways of crossing end alike had missed them, as its clients stop before the disk is lost.

| option | verdict |
| --- | --- |
| Agree on nothing while a stream is unread. | One rule, but the log would grow for as long as a stand-in is away, and no side would be safe. |
| Refuse moves and deletions meanwhile. | An outage of the third machine would then stop the pair's users. |
| Tell the rules that a stream is unread (`Self.Unread`), and let each keep what it would have forgotten. | Chosen. It costs nothing where nothing was lost. |

It is no cure for a former machine or a mislaid disk that turns up after the guard has ended. Nobody knows that those have changes, so their moves count only against deletions from before the loss.
