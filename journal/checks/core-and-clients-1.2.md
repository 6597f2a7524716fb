# An independent test of the core and the clients

At bb528ba6, on real processes. It read the changes since 1.1.0 to the merge, the protocol, deliveries, IMAP, POP3, LMTP and Sieve.

## Found
KC1 to KC7. Each showed at least twice, and its control holds. KC1, KC2, KC3 and KC6 came with fixes. 1.1.0 has KC4, KC5 and KC7 too.

## What held
About 95,000 random steps ran in about 3,700 small accounts, with a checker of its own (core-and-clients-1.2.py.txt, which lacks only the step for `undelete`).
They were deliveries, retries, `+Folder`, `fileinto :create`, APPEND, STORE, COPY, MOVE, EXPUNGE, CREATE, DELETE and RENAME, of INBOX too. Each account had one command under way at a time.

- **Faults:** partitions, a restart within one, broken catch-ups, kills, stops and new disks. One run had 1.1.0 on side b, and one had shared folders.
- **Mail:** none was lost. The sides ended with the same UIDs, modseqs, flags, dates and ids, and `verify` passed. MAILBOXIDs were not compared beside 1.1.0.
- **Numbers:** no UID named two messages, or appeared below a UIDNEXT that its side had shown. No UIDVALIDITY went down, and no agreed mail was renumbered.
- **Caches:** old QRESYNC caches and open sessions were right after one more look. UIDLs stayed the same.
- **Ceding the lead:** 4,000 steps ran in and around catch-ups and rebuilds of 2,000 accounts at 2 Mbit/s, with pauses of 0.2 to 0.6 s on either side. After each step in those, both sides showed the same, and nothing was refused. The cessions were not counted.
- **`undelete`** after such merges, on one side and then the other: nothing was missing or doubled.

## Seen, and within the stated rules
- Rival moves to another account made two copies, once in one folder.
- A script's retry ended in `B` and in `B (conflict)`, when one side had renamed a folder to that name.
- Moves that 1.1.0 made, and that ended where they began, still revive mail (CO5). Beside it one retried message changed its date in a move (KN12).
- The checker missed a rescue in eight cases. Seven were read. In each the deletion had seen the move, or the move had ended in the same folder under a new name.

## Leads, by reading only
- `reject` gets 451 for all of a peer's outage. That is stated, but B9 and D15 have no such limit.
- Status counts a lone side's discarded mail as on one disk.
- A `fileinto :specialuse` whose name a variable has spoilt loses its flags, even if the special folder exists.
- LIST gives up on a shared account after 2 s, which is also the lease. A peer that freezes in mid-LIST may cost a healthy side's list its shared folders.
- With `keep_deleted = 0`, a passing copy's body may be collected after its line has been sent. Does the peer then report a loss?

## Not run
IDLE, pipelining, TLS and COMPRESS, SEARCH, POP3's DELE, redirects and vacation, hidden mail, short retry windows, and large commands that race.
