# B9: a change that was cut off while it waited for the peer could get NO

**Fixed.**

- **Found by:** whoever made [the attack on the front ends](../checks/attack-front-ends.md).
- **Showed:** a shutdown ran out of patience while an APPEND or a COPY, already made, waited for the peer. If the connection was closed a moment after the command was stopped, the client got NO, and would make it again (D21).
- **Cause:** the end of the call's context passed for a refusal.
- **Fix:** after a change that is `ErrUnconfirmed`, which gets BYE and no NO.
- **Cost:** none.
- **Test:** `TestAShutdownThatCutsOffAChangeDoesNotDenyIt` (`stories`). It forces the order, which is otherwise a narrow race.
- **Attack:** read, and its test repeated. Nothing was found.
