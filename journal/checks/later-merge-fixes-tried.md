# The later changes to the merge, on real processes

Tried at a5c57b61, beside 1.3.0.

## Finds
| id | rank | worse than 1.3.0? | what |
| --- | --- | --- | --- |
| MX1 | 2 | no | Apart, a RENAME of INBOX to a name that the peer has created and shared shows INBOX's mail to the guest. |
| MX2 | 2 | new with 2b4d7ff7, by reading | `--undo` also takes an earlier, interrupted restore of another backup in the same folder. |
| MX3 | 3 | yes | After a lost disk, a RENAME revives mail that only the deleting side ever had. |
| MX4 | 2 | in part | In a stream of over 16 MB of lines, an undone move drops a copy, and an undone RENAME revives a deleted folder. |

## What held
- **900 random stories apart,** each run on a link, after a lost disk, and on 1.3.0. They had moves, renames, deletions, grants, scripts, tags, aliases and trips by a shared folder; 150 were beside a 1.3.0 peer. The sides always agreed. No message that both sides still had went missing, and no guest saw more than on 1.3.0 or than before the sides met. Trips aside, no message was missing that 1.3.0 kept. Five ended otherwise after a lost disk: MX3, and the four below.
- **600 accounts through four cuts,** with short, narrow links between them: about 6,900 steps, 240 accounts with a lost disk, and 120 beside 1.3.0. No undeleted message was lost, and no guest saw mail that neither side had shown to it.
- **18 ways to give two folders one name,** with the sides swapped, and with a lost disk. Only MX1's two leak. In 1.3.0 five more do.

## Changed tests and judges
These were read, not run.

| what | verdict |
| --- | --- |
| judge/doubles.go, `givesWay` | Stricter. |
| judge/moves.go, `renamedRefuges`, `deletedByBoth` | Stricter. `renamedRefuges` doesn't ask whether the renaming side had the message (MX3). |
| judge/moves.go and standin.go, `takenBack` | Follows the code. The simulator reads the take-back from the ledger, but a next copy is still demanded. |
| judge/rights.go, `Combined` | Looser on purpose, for SH1's stated cost. It goes by the code's own `First != 0`. |
| sim/filters.go, `isKept` | Looser on purpose, and only beside an older peer. |
| sim/standin_read.go | Still looks ahead over a whole stream, unlike the server (MX4). |
| mutation_merges_test.go, restore_random_test.go | Two mutations follow the code, and the stories are of more kinds. |
| upgrade_backup_test.go (8c7a3028) | Rightly follows OT9, and demands the refusal. |
| folders_test.go (af1b4918) | Stricter. |
| pure_test.go (21bf721b) | Allows a checksum and two types, which are pure. |
| The other tests of these commits | Only added to. CK1's script of a known bug went with its fix. |

## Claims beyond the code
- runbook/restore.md: an undo "takes only what the last restore from that backup has brought" (MX2).
- SH1's page says "Fixed", with no word of INBOX (MX1).

## Leads
- Four random stories: one side's client moves a delivery's copy to the folder where the other side has filed it for another alias. On a link there is then one copy, and after the filing side's disk is lost there are two. In one of them 1.3.0 has one, on a link. In another, beside 1.3.0, that side had itself put two copies in INBOX, and the link left one. Each was seen once.
- By reading: `CalledOff` sees only a script's last change. A second change, after the mail came, lets a reply go that had been called off before it.
- By reading: after a move between pairs, `--undo` no longer spares a message that both sides had restored.
- By reading: with `keep_deleted = "0s"`, a lone side defers all mail that a script marks `\Deleted`, until its peer is back or declared gone.
- Read, and not run: 55563442, 6097fa80, 196307ba, 6b02aa4a, ad50c082, 8dbcbb85, 5d69ad49 and fc0b33cf. Also not tried: a replaced machine's hand-over, skewed clocks, and moves between pairs.
