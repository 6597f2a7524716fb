# A test of the fixes to hand-overs, sliced moves and Sieve

At 51c3aebe. Each case ran once. Nothing ran at 2b23a2a5.

## Found
- DW1, DW2 and DW3, all in Sieve. Their controls hold. 1.1.0 has only DW2.
- A move from a pair whose side a runs 1.1.0, to an upgraded pair, waited for 60 s with `gob: type mismatch: no fields matched compiling decoder for Parcel`. That seems to be DF5.

## Held
- **Conditional STOREs:** 16 clients on both sides raced in four accounts for 35 s, through pauses of 0.2 to 0.7 s and restarts. Of 3,984, no two succeeded on one modseq. The longest took 2.2 s, and the sides ended alike.
  So it was for 3,851 with 1.1.0 on side b. The runs did not count how often a lead was ceded or yielded.
- **Sliced moves:** about 20,000 messages, with late flags, moves, expunges and a rename, went there and back. UIDs, flags, modseqs, vanished UIDs, ids and searches stayed the same on all four sides.
  That also held with 1.1.0 on the new pair's side b, and with both old sides killed 0.35 s into the command, which may be before the first slice. With 1.1.0 on the new side a, the way there held.

## Not run
- TB2 and FL1 were only read. So was WA1. No restore was tried.
- L72 and P60 with a slow disk or a long queue.
- A kill of either pair between two slices, and clients that write meanwhile.

## Leads
- A user's body tests that end just under the limit, with a header test after them, may still defer mail for good.
- DC5's spam now seems to go to INBOX as well as to Junk.
- DW3 with `\Deleted` in the rule would mark the only copy for expunging.
