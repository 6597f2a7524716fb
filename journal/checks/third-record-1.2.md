# A third record against every promise

An independent test of aadbdee6.

## What was run
All of it ran on four crowded cores.
- **[A new checker](third-record-1.2-sessions.py.txt) of long sessions**, some 28 runs. The first 22 had 357 rounds, 225,000 IMAP commands, 48,000 attempts to deliver and 63,000 listings.
  Sessions on both sides fight over the same messages and folder names: MOVE, COPY, flags, EXPUNGE, RENAME (of INBOX too), DELETE, rights, scripts, retries and a shared folder.
  Each session knows its folder only by what it was told. That view, and QRESYNC caches, must equal a fresh listing at rest.
  Faults: kills, stops, pauses, cuts, resets, sides that serve by turns, and lost, late or damaged disks under load. Most runs had a lease of 0.6 s. One had 1.1.0 on one side. Lost and doubled mail that was put in its record was caught.
- **The whole record**, 24 runs in eight minutes: that checker, test/check (10 runs, 33 rounds, 59,000 requests, with power cuts and full and slow disks), and the checkers of second-record-1.2.
  Most of the older checkers also ran once before that.

## Each promise
| id | verdict |
| --- | --- |
| D6 | **Broken by RY1:** a date changes under a promoted UID |
| D23 | **Broken by RY2:** two copies share a UIDL |
| D25, D60 | A link ended just after a flap, once. It looks like known 1.30, but was not traced. In one lossy run 72 checks found three UIDs across the sides; the two that were read fit R11. Waits were not judged |
| B8, D12, D13 | Held in 128,000 checks, but for one message that showed KC5 |
| B5 | Held: no UID named two messages in 1.2 million checks |
| B1 to B4, B7, D1 to D5, D11 | Held. Nothing was lost, doubled or revived, outside the stated limits |
| B6, B10, D7, D8, D10, D14, D17 to D19, D21, D22 | Held |
| B9, D15, D16 | Held in 64,000 checks |
| B11, D9 | Held on each side; see D60 |
| D20 | Held in 70 cases, but see RY1 |
| D24, D26 to D33, D35 to D38, D40 to D48 | Held. D30 and D43 had under ten checks each |
| D50 to D52, D54, D55, D57 to D59 | Held |
| B12, B13 | Held with 3,000 mailboxes. The metadata's size was not judged |
| D34 | Held. Delays were not judged |
| D39 | Held for limits on input only |
| D49 | Held. The throttle, and what is on disk, were not judged |
| D53 | Held from a folder, but see the last alarm below. Buckets were not judged |
| D56 | Held. Reused UIDs were not judged |
| D61 | Held. Its status was not judged |
| D62 | Held from 1.1.0 |
| D63, D64 | Held for `status`, `verify` and `backup`, and for the critical status |
| D65 | Held. The .deb was not judged |

## The finds
Both are in 1.1.0 too, and both have the model-labelled rank 3.
- **RY1.** Both sides show one delivery while apart. After the promotion, an open session gets the other attempt's INTERNALDATE under its old UID. `Account.Resolve` answers from the new entry.
- **RY2.** While apart, each side moves a message from a shared folder back to its first account. Both copies take the old UIDL. `Account.regainedUIDL` sees only its own side.

## Other alarms
- The new checker called mail lost that its own clients had deleted. Eleven such alarms were traced, and the checker was mended. 34 more from before that, and one of a doubled script copy, were not read one by one. The one run with lost disks since the last mend had none.
- With a script, a retry to `+Folder` is in each folder that either side chose. sieve.md says so.
- After a lost disk, the quota counted about one message more than was listed. The log had lost mail then. The checker no longer compares the quota after lost disks.
- FETCH gets `NO [NONEXISTENT]` if its folder has just gone. The code means that, but D21 doesn't list it.
- Twice a pair restored from off-site differed from side a in its deleted mail: after a deletion lost to a move, and after both sides deleted one message. second-record-1.2 excuses both for the live pair. Its off-site check now does too.

## Leads
- Beside 1.1.0, a date changed under a UID after moves on both sides. It was taken for RY1, and not repeated.
- RY1 for SAVEDATE, and for COPY by an old UID.
- `restore account` and `undelete` know mail by its UIDL. They may take RY2's two copies for one.
- imap.md says that FETCH of an expunged message gives its UID and `\Deleted`. If the FETCH asks for more than those, it gives nothing.
- Not tried: long sessions in a fleet, pipelined rival commands, wrong clocks, LDAP and buckets.
