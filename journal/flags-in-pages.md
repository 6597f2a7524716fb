# Flags in pages, and one line for a range

**The problem.** Marking 50,000 messages as read took 1.4 s. Each cost a lookup at a random key, four keys written, a fact and an entry on the link, and the same again on the peer. See [large changes](large-changes.md).

## The design
**Pages lie over the records, and replace none.** A page has 256 UIDs of a folder. Its *strokes* say "these messages' facts have these flags, with this stamp", and its *groups* "these entries have these flags, at this modseq".
The ledger applies them as it reads a record, and takes a UID out of the page when it writes one. So no rule sees a page, no folder is ever converted, and a folder that has had no large STORE has none.
The digest stays the sum over the entries as clients see them, which a 1.2.0 peer and a move between pairs compare. Snapshots and parcels have plain records.

**A range is one line of the log that takes a position for each of its messages.** It has the flags, one stamp, and each message's UID *and identity*. The entries have to be scanned for the digest anyway, so identities cost no lookup.
`Ledger.Log` spells it out as the lines that it stands for. So the outbox, a stand-in, a late disk, a 1.2.0 peer and every rule get single facts, as before.

**It crosses as a range only between two sound sides of protocol 15 that have settled.** The receiver writes a stroke for each message whose entry has that identity, which no unnumbered line names, if the stamp beats every flag of the account.
Any other it looks up by identity, and merges singly. So a range needs no agreement about UIDs, and is never refused.

**`\Deleted` stays behind when the other side moves the message.** A single fact shows that by its stamps of moves. A range has none, so it says how much of the receiver's log its sender had, and a message remembers the line of its last move.

**A verdict names groups** in place of entries, once the term has had its first verdict, and only for entries whose records are agreed.

Keywords (which count against the quota), conditional STOREs and the removal of `\Deleted` (which later deletions may count on) stay single facts.
