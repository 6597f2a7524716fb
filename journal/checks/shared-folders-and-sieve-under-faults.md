# Moves between accounts, shared folders and Sieve under faults, at aa152845

All on unchanged servers, as processes, through IMAP, LMTP, ManageSieve, a mock relay and the operator's commands. Each find has a script, which showed it in every one of at least three runs, and a control that holds. Causes are by reading.

## Finds
| rank | id | what goes wrong | in 1.2.0 |
| --- | --- | --- | --- |
| 1 | SH7 | A side that is catching up marks new mail `\Deleted` by a script that has been replaced. | yes |
| 2 | SH1 | A new private folder that is renamed while apart takes the guests of the peer's folder of that name. test/behaviour.md allows it; the manual and D27 don't. | yes |
| 2 | SH2 | After a broken catch-up, a merged folder keeps a right that only one of the two gave. | yes |
| 2 | SH3 | After two retries, both copies of a message count as the duplicate: both are in Trash, or both `\Deleted`. | only `\Deleted` |
| 2 | SH5 | Saving any script drops a vacation reply that was queued while the peer was silent. | no |
| 2 | SH9 | A user's own folder takes the name, UIDVALIDITY and UIDs of a public folder whose account has been removed. | yes |
| 3 | SH4 | After one message for two aliases, the second's vacation reply is not sent for the whole period. | yes |
| 3 | SH6 | On a linked pair, RENAME INBOX doubles a message that is being moved to a shared folder. | yes |
| 3 | SH8 | A MOVE to another account's folder that has had 512 keywords drops all of the message's. | yes |
| 3 | SH10 | On a linked pair, rival moves are both made if one uses a UID from before a promotion. | yes, in an earlier form of the script |

## What held
- **Moves under faults:** 22 rounds on two pairs, with groups of three accounts that share folders, and clients on both sides. Kills, SIGTERM, cuts, brief links, pauses, delays and a relay that went away. 16,800 MOVEs and EXPUNGEs (some of hundreds of messages), 9,100 flag changes, many by the side that was not moving the message, and 7,500 filtered deliveries with retries. Each message ended once, where its last move put it, with all its flags, and the sides were alike. Every redirect was sent, and one twice; that one was not traced, and kills and retries apart allow it.
- **Rights and scripts, linked:** 1,300 rounds of grant, LIST, MOVE, revocation and a refused command, and 1,500 changes of a script that were each followed by a delivery, on random sides. Delays of up to 0.3 s, and pauses of up to 5 s. No command went by an old right or script.
- **Moves between pairs:** 16 `account move`s of three accounts that share, under 2,575 MOVEs between them and 896 messages with redirects, `duplicate`, `vacation` and retries. Nothing was lost or doubled, and each sender got one reply from each account.
- **Queued redirects and replies** were sent once, and refused ones filed once, after an empty disk, an old disk, `declare-gone`, a retry apart, `account rename` and `account remove`.
- **Large STOREs by guests:** 32 mixes of rights, side and command on 2,000 messages changed only what the rights allow. Large STOREs made apart followed 1,500 messages to another account.
- A MOVE of 1,000 messages into room for 1,200 is not refused. A reused account name gets higher UIDVALIDITYs under `Shared/`, and a rename to such a name is refused.

## Leads
- `account move` said "the copy no longer matches the account that it was made from" in at least 7 of those 16 moves, and began again. By reading, a redirect in the queue between the first pass's slices and its last parcel does that. A large account that forwards may take very long to move.
- RENAMESCRIPT while apart writes the text and the choice anew. By reading, it undoes the other side's earlier SETACTIVE, and loses its earlier edit.
- With 10,000 posts in an account's queue, `File` drops a vacation reply, and logs nothing. By reading.
- Two aliases that both keep a message share one copy, with the first one's flags. If those have `\Deleted`, the second's mail goes too. By reading.
- The same MOVE on both sides makes two messages if the target folder has different ids there, as when one side has deleted and created it. By reading.
- SH7 on an old disk, and on a lone side.
- Not tried: power cuts, full disks, stand-ins or wrong clocks during moves between accounts; ManageSieve through a router.
