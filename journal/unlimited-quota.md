# How "no limit" is stored

## The problem
The review of 50b7ed17 gave one passwd-file to Dovecot 2.3.19 and to Twinbox. A user with `*:storage=0` got 250 there and 552 here: to Dovecot 0 is no limit, and to us it was `quota.default`.
With a default set, no account could be exempted at all.

Two things stood in the way of just reading 0 as Dovecot does. `account set --messages N` has always written `*:bytes=0:messages=N`, meaning the default.
And during an upgrade the old release reads, and rewrites, what the new one stores: lines cross the link, and a fleet shares its records.

## The options
The first three were judged from the old release's code, and not run.

| stored as | the old release would |
| --- | --- |
| `*:storage=0` | Take it for the default, and drop the rule when it copies an `account set`. The files would still differ after the upgrade. |
| A field of its own | Ignore it, and drop it from a directory's record at its next write. |
| -1 | Call the line bad, which stops its logins. From the directory, it would work out a negative room for APPEND. |
| **2^60 bytes** | Obey it and keep it. Run against 50b7ed17: both sides answered 250, and status had no warning. |

So `auth.Unlimited` is 2^60. It costs an ugly number in the file. `account list` prints "unlimited", and IMAP shows no quota.

## Reading a rule
A user's rule replaces Dovecot's global one whole, so `*:messages=9` has no limit on bytes either. The test asks a real Dovecot. One form can't follow it:
`*:bytes=0:messages=N` in a file keeps the default, as nothing tells ours from theirs. `config check` names such lines if a default is set. From a database that form is the site's own, and has no limit.

A rule without `messages` keeps `max_account_messages`, which protects the server and is what `--quota` has always meant.

## What was nearly missed
PostfixAdmin's usual quota is 0. The two releases would have written different lines for most accounts, and status would have warned until both were upgraded,
while the runbook says to wait for OK in between. So the digest that the sides compare takes a database's "no limit" for "none". Each side reads the database for itself, so that hides a difference only until its next listing.
The test for an idle listing used the same digest, and would then have missed a change from NULL to 0. It now hashes the line.

A `storage=0` written by hand does warn while the releases differ. That is rare, true, and makes the old side defer where it would bounce.
