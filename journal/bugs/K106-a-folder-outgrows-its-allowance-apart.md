# K106: a quiet folder that outgrows its allowance in an outage gets a new UIDVALIDITY

**Open.** Rank 1. No fix has been tried.

- **You see:** Clients fetch a whole folder again.
- **When:** The peer is down, there is no registrar, and a quiet folder takes over 130,000 messages.
- **What to do:** Raise `uids.least_allowance`, or run a stand-in on a third machine.
- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Cause:** by the manual and the journal: no side shows a UID above the limit that its peer has stored: see [small jumps](../small-jumps.md). 1.2.0 allowed 4 million.
- **A lead:** some bound follows from small gaps. Write down why this one, or widen it where there is no registrar.
- **Test:** its script in test/known, which is expected to fail.
