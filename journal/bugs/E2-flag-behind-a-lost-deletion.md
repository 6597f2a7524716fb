# E2: a restored disk's mail or flag change was skipped, though the peer never had it

**Fixed.**

- **Found by:** the simulator.
- **Showed:** simulator seed 410046668. While apart, a sets a flag, is backed up, and expunges. Its log crosses to short of the expunge, and it is put back to the backup. The flag was lost.
  So was a whole message, if it had come while apart, and was copied and expunged after the backup.
- **Cause:** `Outbox` leaves out the lines of a message that has since been deleted, as the tombstone will follow. The peer still counts their positions as heard, so it skipped them in the backup.
- **Fix:** a creation or deletion that is left out crosses as an `Omission`. The peer lists that message until it has it or its tombstone, takes a late disk's lines about it as news, and passes the list on in a rebuild or an inheritance.
  [N6](N6-copies-of-copies.md)'s chain now keeps originals that were never sent, so that their deletions don't overtake the last copy.
  A copy lists at most 64. Past that, `Outbox` logs such a deletion again when it comes to it, if a copy has been made since. So n copies don't log n²/2 lines, and none is refused.
  A late disk's other lines still give their flags to a message that is alive here, unless that arrived later: it is a repeat, or has been on another pair.
- **Cost:** a short change and a passing record for each message that is deleted before it has crossed (tags 47, ledger key `g`). A peer of protocol 11 ignores them. A backup brings back mail whose deletion was lost, as it would if nothing had crossed.
  While an account lists any, a replaced machine hands its lines over again at each visit. A chain of over 64 costs a line for each copy, each time that the stream catches up with it while it still grows (tags 48).
- **Test:** the tests marked `Bug E2` in `merge`, one of which tries 3,000 random histories, backups and cuts; the seed in `lab/sim`, and its act `longChain` with a mutation.
- **Attack:** a `\Deleted` that was left out was given to the message in whatever folder a crossing move had put it. It now stays with its folder.
  A second attack broke two more, each of which takes two old disks. A deletion's omission was listed for mail whose tombstone had been pruned, so a backup revived it. And the deletion was forgotten once a backup had brought the message, so a later backup left its original beside the copy. Both are fixed.
  On real processes it held: a catch-up that was cut short, and then a backup or a replaced machine, each twice; and a peer of 101206c, also when that was upgraded half way.
  A third read each caller of `Outbox`: all are in a step, and what it logs is synced before it is sent. A chain of 150 crossed to a real 101206c and 2fa5c33. Nothing broke.
