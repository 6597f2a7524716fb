# Senders' passwords in a fleet

## The problem
Postfix takes one address for SMTP AUTH, and a server knows only its own pair's passwords. In the review of 50b7ed17 a user got 454 after `account move`, and rebooting one side of a lone pair stopped all sending.

## The options
Only the last was built.

| the router | why not |
| --- | --- |
| Checks hashes itself | Every MTA host could then read every hash, which etcd's roles forbid today. It would need its own throttle, LDAP binds and tokens. |
| Asks the admin port | No new port. But a router has no identity, so whoever may see `/readyz` could try passwords under any client address, and by default. |
| Logs in by IMAP | The log and a switch for sending would see IMAP, and a login would wait for a catch-up. |
| **Passes the login to the server's `sasl.listen`** | It costs a port in `pair add`. That port is already off by default, has its own `allow`, and is already believed about the client's address. |

As for ManageSieve, the router sends `XPAIRTLS` and the server proves its pair's key before it sees a password. 50b7ed17 hangs up on that word, so the router uses its upgraded peer.
The second side is called when the first fails or is silent for a second, and the first is not given up then: a fixed timeout would fail every login on a loaded pair.
The password goes to one side only, or a guess that one throttle puts off would be tried on the other.

## A lone pair: two wrong guesses
The first HAProxy section tracked IMAP's checks, with side b as a backup. Against Postfix 3.7:

- We expected Postfix to reconnect by itself on a Unix socket. It gave two 454s after each kill, as HAProxy closes only its own half, and so Postfix's write succeeds. With `timeout client-fin 1ms` the same kills gave none.
- Killing b just after a had come back left HAProxy with no server, since IMAP's check wants five good answers. Postfix then took no login for about a minute.
  Passwords don't care which side is current, so the section now has its own check, and both sides are active.

## Beside 50b7ed17
Run once by hand, with side a on that release: six accounts logged in through the router, in 2 to 4 ms each. With b killed the login was put off, and the router's log named the cause.
