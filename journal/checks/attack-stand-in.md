# An independent attack on the stand-in

A reader who wrote none of it read the rules, the side's part and the folder, and then ran a pair as real processes. Labels are model-labelled.

## Found
| | how |
| --- | --- |
| [RS1](../bugs/RS1-lock-in-a-doubtful-stream.md): a locked account opened again | reading, then real processes |
| [RS2](../bugs/RS2-peers-folder-never-read.md): the peer's folder was never read | reading, then real processes |
| [RS3](../bugs/RS3-lodged-move-without-a-bin.md): a move without a bin | reading the judge, then a story |
| [RS4](../bugs/RS4-overruled-move-rescued-into-inbox.md): a rescue into INBOX | the simulator, with a new act |
| [RS5](../bugs/RS5-deleted-folder-went-unnoticed.md): a deleted folder went unnoticed | real processes |
| [RS6](../bugs/RS6-missing-stream-ended-the-alarm.md): status OK with a stream missing | real processes |
| [RS7](../bugs/RS7-drill-read-by-a-new-disk.md): a new disk read a drill | the script of L70 |
| [RS8](../bugs/RS8-a-wiped-drill-machine-brings-its-deletions.md): a drill machine that is reused with its witness | a first draft of the story for RS7 |

## What held on real processes
Most runs put a script, had it file mail, and did deliveries, APPEND, flags, COPY and MOVE (also between accounts), expunges, renames, subscriptions and rights.
Some added `account add`, `lock`, `passwd` and `remove`. Then b was killed and its disk replaced, and both sides were compared with what b had shown.

| | result |
| --- | --- |
| The default folder, with a stopped, cut off, or behind 0.3 Mbit/s; with a restart of b; with an old copy for the new disk; two losses in turn | All came back, status cleared itself, and the streams went. |
| 40 MB in one message, and a COPY, STORE and MOVE of over 1,000 | The same. No answer was from one disk. |
| The service, with the machine destroyed or rolled back | The same. |
| The service hung | One delivery took 0.26 s, and the rest 0.03 at most. Nothing was lost. |
| A folder of 16 MiB, and 40 MB of mail | It stayed at 16 MiB, and no answer took over 0.03 s. After the loss status stayed critical. |
| 400 MB in one outage, with three messages of 45 MB | The writer's peak memory was 185 MB, and the reader's 204. |
| Side a on 1.2.0 | Status is critical after the loss. All comes back once a is upgraded. |
| A purge, an erasure or a rename of an account while apart | Refused, so there is nothing to lodge. |

Not tried: a witness's disk that is really full, legal holds, key changes, a fleet, and `twinlab chaos`. The stories have holds and keys.

**As designed, but worth knowing.** If a machine goes back to a copy that was taken while it was stopped, and had not linked since, its stream is doubtful.
Status is critical, and `admit` brings back only the mail. Flags, moves and deletions are then lost after a single fault.

## The judge
| | verdict |
| --- | --- |
| A lodged move that overruled the reader's, and then a deletion | It was excused. Now a stream's moves overrule nothing once it deletes the message (`Lodged`). An act plays that order, as 100 s of seeds didn't. Seed 22 catches the mutation. |
| `Doubted` | It excused all that the side had ever done. Now only what it lodged since the copy. |
| `Collected` | It excused both sides' moves. Now only the writer's. It stays, as the simulator's bin lets bodies go at once; RS3 closes the case that a real pair meets. |
| `RescueFollowed` | A tombstone counted as a move, so the copy could be where it was deleted. It no longer does. |
| `Unlodged` | Sound: each call follows the loss of a stream, or of both disks. |
| `MayBeDisowned` | Sound: it leaves the cover, so `Restored` takes it back unless the side was admitted as a spare. |
| `haunt` | Sound: it passes only a message that a client deleted, and only with stand-ins. |
| `replaceQuietly` | Loose, but it excuses no change. If a stream brings anything during the rebuild, no account's UIDs are compared with those before. The other checks of UIDs still run. |

### A second reading
A reader who wrote none of them read the judge's changes up to c669ff33. None has to be undone. Two are looser than they might be.

| | verdict |
| --- | --- |
| `Lodged` | Sound, and only stricter. A tombstone takes back the stream's own tellings, and leaves one that came over a link. A stream that is read twice comes out the same. |
| `Doubted` | Sound: it goes by the fault that was played, and still demands the mail. If the copy was of a disk that was itself in doubt, its tick is 0, and it reaches as far back as before. |
| `Collected` | Right for a bin that has let a body go. But it asks whether the reader has the body, so a writer that fails to lodge one excuses itself. Only the story of RS3 guards that rule. |
| `RescueFollowed` | Sound, but loose: it allows every folder that a stream has had the message in, and not only the last. With the copy's following taken out, 2 of 1,789 seeds still failed (1097 and 1787), by another check. |
