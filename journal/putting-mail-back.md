# Putting mail back

`undelete`, `restore account`, `quarantine release` and `import imap` all add mail that the account's guests have not been seeing.

## The problem
Only `undelete` asked, in the change itself, who could read the folder. `restore account` asked once, as it began, and the other two never did.
Three scripts on real processes each had a guest read private mail, with exit 0: [K289](bugs/K289-quarantine-release-shows-private-mail-to-a-new-guest.md),
[K290](bugs/K290-an-import-puts-private-mail-in-a-shared-folder.md) and [KL12](bugs/KL12-a-restore-puts-private-mail-in-a-folder-that-is-shared-meanwhile.md).
And `--undo` could not tell one restore's mail from another's ([OT2](bugs/OT2-an-undo-deletes-mail-that-the-restore-never-brought.md)).

## The rule
Mail goes to a folder only if each of its readers could read that mail where it was, and still may read that place. Otherwise it goes to `NAME (recovered)`, which has no guests.
`SharedFolders.Avoid` is the rule. A `merge.Returner` asks it in the step that files the mail, and is the only way for an operator's command to add any. The commands differ only in their evidence.

| mail from | who could read it |
| --- | --- |
| the bin | Those whose rights are older than the deletion. |
| a backup | Those whom the backup lists. |
| quarantine | Those whose rights are older than its removal from a folder here. For a late disk's mail, nobody: that disk may have had a revocation. |
| another server | Those whom its access list names, read just before the folder's mail. |

A guest with the right `a` counts as a reader, as it can give itself `r`. While a lost disk's last changes may lie unread, no folder's guests are known, so undeleted, restored and released mail all goes to private folders.

## What was weighed
None of these was timed: the rule reads the access lists once for each batch of 256 to 1,000 messages, and an account with no guests reads nothing.

| option | why not |
| --- | --- |
| Put mail in place only on a linked pair, and otherwise make plain new mail in a folder named for the run. It would delete `shield.go`. | An original that turns up is then a second copy, in a folder that nobody asked for. The promise is that a message comes back once. |
| Obey `--into` whoever reads that folder. | The manual suggests `--into Recovered` to keep mail apart, and the operator can't see that its user has shared that. A detour is undone by `twinbox mail move`, and a leak by nothing. |
| Have an import refuse the folder. | It keeps the UIDs. But after the switch, the last mail could come only once the operator had taken away a right that the user has given. |
| Have an import call the whole folder `NAME (recovered)`. | Each run must come to the same names, and guests come and go between runs. Diverting only the new mail needs no state: to the next run it is mail that its user has moved. |
| Trust every right that was given here after a first import. | The user may share a folder that is half there. It is trusted only where the source has a group, or a list that can't be read: the manual has the operator give those rights by hand. |

A wrong guess: that an import only had to compare two lists. It follows the source's rights at the end of a run, so a guest whom the source had shut out would have had the new mail diverted, or
would have read it until then. So the batch itself takes away an imported right to read that the source no longer gives.

## Taking one restore back
| option | why not |
| --- | --- |
| A number for the run in each message's fact. | It needs a rule for merging, a place in tombstones, and a peer that keeps it. |
| The newest cluster of `Restored` stamps. | Nothing says where a run ends, or that it was no undelete. A second `--undo` would take the run before. |
| **A memo for each batch, with the step's first and last stamp.** | Chosen. No other message has a stamp of that side between the two. It is about 200 bytes for 256 messages, and 1.3.0 stores it like any memo. |

A message that both sides brought back has one stamp from each, and so stays. Each batch says how many messages its run had left, so a run that broke off and its repeat count as one.

## Left
- A MOVE to an account that has since left the pair returns its mail to the old folder with no such look.
- An import doesn't ask whether a lost disk's grant lies unread.
