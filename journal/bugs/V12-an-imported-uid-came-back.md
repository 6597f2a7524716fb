# V12: an imported UID that a client had seen go came back

**Open.** It breaks B6 and D10 of [the list](../checks/PROMISES.md). The servers keep all the mail, and no UID names another message.

- **Found by:** [the promise check](../checks/after-the-known-bugs.md#two-late-rules), on real processes.
- **Showed:** the link failed in an import, when b had a batch's 40 UIDs and not their bodies. `declare-gone` was run on b, against its warning that a was running. A client there fetched 16 messages, and was told that they were expunged.
  Then b's disk was lost before the sides met, with or without its witness. After the rebuild the 16 had their old UIDs, below a UIDNEXT of 41, where that client doesn't look.
- **Cause:** since the last fix of [J14](J14-a-lost-disk-put-folders-in-use.md), home keeps the UIDs of a marked account's unconfirmed bodies, as its peer shows nothing alone. `declare-gone` overrides that, and home can't know.
  The witness lists only withdrawals of bodies that the side once had. Without the override the rule held.
- **Test:** `TestAnImportedUIDThatAClientSawGoStaysGone`.

| cure; none was built | cost |
| --- | --- |
| Take that fix back. | A peer that is lost in a batch gives it, and all later mail, new UIDs even with `--more`. That needs no mistake by the operator. |
| Withdraw nothing in a marked account. | If home is really gone, whatever reads such a body waits or fails until there is a new peer. |
| List these withdrawals in the witness. | It doesn't help if the witness is lost too. |
