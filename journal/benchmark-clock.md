# When has a pair caught up?

The catch-up clock must stop when every change is on both sides under its final UID. The lab may use only LMTP, IMAP and the link.

## Options
- **Poll the mailboxes.** Opening an account pulls it to the front and waits for it, so the poll would drive the catch-up, and
  always get the right answer. It is also a floor under the time: reading 400,000 mailboxes on both sides took 89 s on a busy
  32-core machine, against a target of 30 s. Not built.
- **Poll a sample.** It has the first flaw, and says nothing of the rest. Not built.
- **Ask the server's status.** That trusts what is being measured, and doesn't work for Dovecot. Not built.
- **Guess from the link, then prove it.** Chosen; `internal/lab/bench/clock.go`.

## The method
1. Wait until more bytes have crossed than any compression could get the mail down to, and the link carries little more than the live mail.
2. Hold the live load back, and let what is under way finish. If the link then stays silent for 200 ms, go on. If not, let the load go again.
3. Cut the link, and **stop the clock**. Kill both servers with SIGKILL, and start them again, still cut off.
4. Read every mailbox on each side alone. Each must hold every message, the live ones too, once, byte for byte, in the right folder, with
   the right flags, and under the same UID as on the other side. Two sides that number a message alone give it different UIDs, so
   mail that had crossed but had no agreed number fails too.

A late guess costs the server time and an early one fails the run, so no guess can flatter it. A test stops the clock too early on purpose.

## What it costs, and what it doesn't show
- `catchup_s` includes the 200 ms of silence. `last_byte_s` leaves that out, but is not proved.
- A false alarm in step 2 takes live load off the server. `live_held_s` says for how long. It was 0 where the backlog crossed
  at hundreds of MB/s, and 9 s of 125 s for 400,000 mailboxes of 1.5 KB mail, which crossed at 10 MB/s.
  The pause between tries has since been made longer.
- A server that stalls silently for over 200 ms, with no live mail waiting, fails although it would have finished. `--quiet` allows more.
- SIGKILL leaves the page cache, so this doesn't show that the receiver had synced. That is for the power-loss tests.

## Wrong guesses
- *Dovecot is fastest with as many connections as Twinbox.* Flat out for 5 s, it replicated 2,189 a second with 32 connections and 2,082
  with 64. With 256 it managed 1,752, and fell silent with three mailboxes unfinished. It now gets 32 (`--rival-connections`).
- *A message has at most two UIDs for one break.* It can have three: if it is on both disks with no number when the link breaks, each side
  numbers it in its own lane, and promotion replaces both. Each client sees it renumbered once, so `hot` counts per reader.
- *A killed side's peer has recovered at the first normal second.* One run had that at once, and a p99 of 633 ms over the rest. Both must now be normal.
