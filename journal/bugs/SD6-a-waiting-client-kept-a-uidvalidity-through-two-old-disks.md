# SD6: a client that waited while two old disks met kept its account's UIDVALIDITY

**Fixed.**

- **Found by:** the simulator's seed 2713, once a fault's excuse ended with the fault. It was then shown on real processes of 1.3.0.
- **Showed:** Both disks go back to before an account's first mail. A client asks for INBOX while the sides are apart, and is told to try later. After they meet, INBOX has its old UIDVALIDITY, and only one jump of UIDs. If the lost disks had jumped too, UIDNEXT goes down, from 33,554,434 to 16,777,218 in the scenario, so clients miss new mail, and a UID can be used again.
- **Cause:** A meeting with no sound disk raises the pair's `Base`, from which an account with no records takes its UIDVALIDITYs. But the client had opened the account, and `Ledger.SetBase` kept the first value that it was given.
- **Fix:** An account that has no records follows the pair's `Base`, as it would if it were opened again.
- **Cost:** One comparison in each step.
- **Test:** the last block of `internal/core/merge/testdata/disks-both-old.txt`.
