# A check of the log's new lines, and of five smaller changes

At f1d595ec, on real processes. The changes were c9f4d05b, 5b95adca, f1d595ec, 2776db19, a6e9273f and 99f9ec7f.

## Found
LO1 to LO9. Each showed at least twice, and its control holds. LO4, LO5, LO7, LO8 and LO9 came with these changes. The journal had LO1, LO2 and LO3 as left. The causes are from reading the code.

## What held
- **Random outages:** 45 rounds of 12 accounts. The pairs were new, mixed with 1.1.0 each way, or upgraded with a backlog. Clients copied, moved, flagged, expunged, renamed (INBOX too) and changed rights, on one side or both. The link was cut twice in each catch-up, though a cut caught only a few accounts half way.
  No UID named two messages, or appeared below a UIDNEXT that its side had shown. No half-informed side lacked mail that it had held and that its peer still had. The sides ended the same, and `verify` passed.
  With one writer the end was that writer's state, but for one account with a backlog of 1.1.0 (see LO1).
- **Charsets:** 717 damaged messages under 25 labels. SEARCH, SORT, THREAD and PREVIEW answered OK. SEARCH and Sieve's `body` found a word behind each damaged part.
- **FETCH:** ten partial BINARY and HEADER.FIELDS sections at once gave what each gives alone, for 199 messages.
- **Receipts:** 60 pipelined FETCHes and a LOGOUT, with STARTTLS, COMPRESS, both, and a half-closed socket. All mail arrived, and was `\Seen`. A client that reads nothing holds up a stop for 3 s; on 1.1.0 it was 0.1 s.
- **RENAMESCRIPT** of 32 KB in an outage: only 128 ran in a minute, and memory stayed at 134 MiB.
- Mail that was undeleted beside 1.0.0 can be deleted after two upgrades.

## Leads
- CO2's fix was only read. Does a move to another pair keep the `Arrival.Validity` that it relies on?
- `TreeChanged` is empty after an upgrade, so a new handoff may overtake a revocation that 1.1.0 logged.
- A legal hold that is lifted and set again in one outage now crosses as both. Can the peer prune between them?
- `KeepingDeleted` may quarantine a passing copy that the pair never had.
- LO7 and LO9 with a replaced machine in place of a backup.
- Not run: POP3 over TLS, receipts behind the router, and the memory bounds of 2776db19.
