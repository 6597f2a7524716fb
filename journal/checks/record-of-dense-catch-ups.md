# A record of dense catch-ups, held to the promises (b65d9ff1)

All ran on unchanged servers. No find traces to the quicker catch-up. Without a lost disk, no acknowledged mail was lost, and no UID named two messages.
Five of the seven finds lie in one window: a new disk has linked, and the lost disk's stream has yet to be read. With default settings that lasts as long as the stream takes to cross.

## Finds
| id | rank | what goes wrong |
| --- | --- | --- |
| RD2 | 2 | Mail that is expunged while it passes for lost is not kept, even under a legal hold. The stand-in had it. Status and `verify` say that all is well. |
| RD3 | 2 | A DELETE in that window takes the mail of a folder that the stream renames. The folder is kept, empty. |
| RD4 | 2 | The stream revives expunged mail that both sides had moved to one folder. |
| RD1 | 3 | Mail that the stream's move saves loses the flags that the survivor gave it. 1.3.0 has it too. |
| RD5 | 3 | A stream of three changes revives a folder that both sides deleted, or names one `(conflict)` for nothing. |
| RD6 | 3 | A message that was never acknowledged is called damaged on both sides, and status stays critical. |
| RD7 | 3 | `undelete --alone` doubles mail that was retried on the other side in a later second. It takes only a partition. 1.3.0 has it too. |

The causes are by reading. RD1, RD3 and RD4 have one root: an agreement with the new disk is taken for one with the lost disk.

## The record
There were 66 whole rounds, with 1.28 million IMAP commands and 674,000 deliveries, on 96 to 800 accounts. The round trip was 20 ms, and the link 10 Mbit/s or more.
Each round had an outage with clients at work. Then up to four faults came after a random number of bytes of the catch-up: cuts, one-way silence, pauses, SIGTERM, and kills of one side or both. Many rounds added an empty disk, an old disk or a lost machine.

Clients used aliases, `+` addresses, several recipients, a script, retries on either side, moves there and back, shared folders, copies, conditional STOREs, renames, POP3, QRESYNC, IDLE, and UIDs from before a promotion. The first 17 rounds had only some of those.

| checked | result |
| --- | --- |
| Each message's folder, flags and count. The model is exact for mail that one side changed, and has rules for mail that both did. | Held, but for RD1, RD7 and the two known cases below. |
| One message for each UID and UIDL; bytes; no UID below a shown UIDNEXT; no number that goes down | Held. |
| Identical sides, with modseqs and SAVEDATEs; QRESYNC caches | Held. |
| A look on one linked side against the other's answers | Held, but for mail that was hidden for want of its body. |
| Each side alone exports all deleted mail; `undelete` brings it back once | Held, but for RD2 and RD7. |
| 960 IDLE sessions' views, over 152,000 lines | Held. |
| 400 clients on 800 accounts, for the line for joins (3 rounds) | Held. |
| One side on 1.3.0 (14 rounds, 3 with a lost disk); an upgrade in the catch-up (6 rounds) | Held, but for MV4's remainder. |

The known cases:
- Beside 1.3.0, an alias's retry that a script has filed outlives its deletion. MV4's page admits that, but says "Fixed", and docs/known-issues.md lacks it.
- A new disk whose link is cut files mail without its script, as docs/sieve.md says.

Some alarms were the test's own. Its disk passed 75% in five runs, so deleted mail gave way, and those rounds say nothing of deleted mail. The check of promotions at first missed some looks, and didn't count the IDLE sessions' at all.
The machine was busy, so waits were not judged. The longest that was seen took 5.6 s, on a side that had been paused.

## The same steps must end alike
Random short stories were played on both sides, each in an account of its own, and compared with a plain partition.

| how they crossed | stories | differ |
| --- | --- | --- |
| Nine cuts, some with kills, behind long backlogs, with looks in between | 600 | 0 |
| Three cuts, and then a lost disk | 600 | 0 |
| A late stream; the survivor acts before the new disk links | 2,600 | 12: RD5, MX3 and the first lead |
| A late stream; the survivor acts after that | 2,100 | 17: RD3, RD4, RD5, and the leads |
| `declare-gone` | 700 | 1: the first lead |

## Leads
- The lost side adds mail to a folder and deletes the folder, and the survivor renames it. That mail comes back. It is MX3 with the roles swapped.
- The lost side deletes a message. After the link, the survivor moves it to a shared folder and back. It stays, as in KC4.
- The lost side creates a folder, and after the link the survivor renames a new one to that name. There are two, where a partition leaves one.
- After an `undelete` and a lost machine, one side kept ten records of mail that was back, and the other didn't. Status counted them. Seen once.
- Once, a deleted message of a shared folder and its rival's copy both came back. Rival moves between accounts may explain it.
- A replaced machine's hand-over, or an old disk that turns up, probably meets RD1, RD3 and RD4 too, with no limit on the time.
- Not tried: power cuts, expiry and purges under load, quotas, fleets, and accounts of over 20,000 messages.
