# An independent test of the fixes of EB1-EB5, EC1-EC7 and KC7

At d52405a2, and abbf30f8 for KC7 and EE2. Compared with be361dda and, for EE1 and EE2, with 1.1.0. It found EE1, EE2 and EE3.

## What held
- The scripts of EB1, EB2, EB4, EC1-EC5, EC7 and KC7, once each.
- EB1 with a restore and then an empty folder, and with an empty folder and then two restores.
- EC5 with a rename in place of the removal. A token still opens the other form of a name that never had an owner.
  A cost: the newcomer's own token is refused if it claims the leaver's form.
- KC7 on a disk that another program has filled: mail flows again after 3.7 s, and 3.8 s before the fix.
- KC7 with 10 MB a second delivered and deleted, in a budget of 100 MiB: 729 deliveries got 250 and 227 got 452. Before the fix 732 and 219.

## Not traced
In one batch of ten runs, four pairs never reached a status of 0 within 60 s of their start. They ran abbf30f8, be361dda and 1.1.0. The reason was not kept. A second batch did not show it.

## SECURITY.md's "no pair can write an account", by reading
Since 3d870ed5 it holds only for direct writes. A pair may write an objection below its own `key/` prefix, and `RecallOwners` (fleet/directory/owners.go) acts on it with the rights of `account follow` or `account accept`.
- It doesn't ask whether there was a restore. So a pair can give any of its own accounts any id.
- If another account has that id, it is put on hold, its password is cleared, and its id is replaced. Its pair is not checked. So one pair can lock out a database's account on any other, and defer its mail. An id is an unsalted hash, so a serial one can be guessed.
- Later listings keep that hold, and `account accept` refuses it. No way was seen to set a password, or to read that account's mail.
- **Idea:** leave a double on another pair as it is, and heed objections only after a restore. Until then SECURITY.md should say this.

## Leads
- EB3, EB5 and EC6 were only read. No upgrade was run.
