# Account commands while apart

## The problem
Either side of a lone pair ran any account command at any time, and the histories were merged. Eight known issues of 50b7ed17 were about accounts, and the fixes of
[Q7](bugs/Q7-a-new-machine-reused-a-key.md), [Q16](bugs/Q16-a-line-for-a-later-name.md) and [Q30](bugs/Q30-a-rename-undid-a-removal.md) had each done harm of their own.
No merge takes back a message that the wrong person has read, or a UID that a client has cached.

## The options
| | |
| --- | --- |
| More merge rules | Q7 took three rounds of them, and was still open. |
| Keys from evidence, such as the password's hash | A password is no identity. Two salts split one person's mail, and two empty passwords join two people's. Not built. |
| A replicated table of all accounts | The names alone cost 155 MB and 6 s a command at 400,000 accounts ([account keys](account-keys.md)). Not built. |
| Refuse every command while apart | Nobody could shut out a leaked password during an outage. |
| **Refuse those that decide whose a name is** | Chosen. A rename, a restore, an erasure and a reused name can wait for the link. |

## How it works
A command first runs as if the sides were apart. Only if the roster answers `NeedsPeer` does it have both servers exchange their commands, and run again.
So the everyday commands cost nothing more, and the file's lock, which the server needs for that exchange, is not held meanwhile.
`erase` and `accept` ask first, as they take several steps.

A side may undo its own removal unless both sides have confirmed it. The peer may have it all the same, but can't have acted on it: to erase the account or reuse its name it needs this side.

## What went, and a wrong guess
The clock of absences and its file `<witness>.apart` are gone. They told which of a removed account's messages came while a side had not heard of the name's new owner.
That now takes `declare-gone`, so all of that account's mail is kept, at the price of one warning and one `account erase`. The separate check for names with a `+` went too.

We expected most rules for rival renames, restores and erasures to go as well. They are not dead. The link can break between the question and the change, a side that was
declared gone can come back, and a peer with 50b7ed17 asks nobody. Without those rules each case would erase mail. So their tests stay, and skip the question.
To close the first gap takes a two-phase commit, and would leave the other two.

## Tried on real servers
A pair of 50b7ed17 was upgraded one side at a time. Adds, passwords, renames, removals, restores and erasures crossed while it was mixed, and the histories were equal afterwards.
The old side obeyed a removal that the new one had made again. Its own rename while apart still undid a removal, as Q30's page says.
