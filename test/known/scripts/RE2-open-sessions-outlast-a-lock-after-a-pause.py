#!/usr/bin/env python3
"""A lock must shut out the sessions that are open on a side that was paused, and can reach its peer.

Side b is paused, and two accounts are locked on a. Seconds later their open sessions on b send commands, and b goes on.
The link's round trip is 60 ms. In the control b is not paused.
"""

from harness import *
from ac_lib import FarLink
from lm_lib import Relay, Sieve


def story(trigger):
    with Pair() as pair:
        pair.link = FarLink()
        relay = Relay(pair)
        pair.up(settings=relay.setting)
        pair.deliver("a", "u0", mail("old"))
        pair.settle()
        imap = pair.at_end.enter_context(pair.imap("b", "u0"))
        imap.must("SELECT INBOX")
        sieve = pair.at_end.enter_context(Sieve(pair.ports["b"]["sieve"], "u1"))
        sieve.put("main", "keep;")
        sieve.must(b'SETACTIVE "main"')

        if trigger:
            pair.signal("b", signal.SIGSTOP)
            time.sleep(3)
        for user in "u0", "u1":
            pair.must("a", "account", "lock", address(user))
        pair.deliver("a", "u0", mail("after the lock"))
        time.sleep(1)
        wrong = []

        def read():
            if any(body and b"after the lock" in body for _, body in imap.ask("UID FETCH 2 BODY.PEEK[]").data):
                wrong.append("a locked user reads mail that came after the lock")

        def forward():
            with contextlib.suppress(OSError, Broken):
                sieve.put("main", 'redirect "thief@example.org";')

        clients = [background(read), background(forward)]
        time.sleep(0.5)
        pair.signal("b", signal.SIGCONT)
        for client in clients:
            client.join()
        pair.settle()
        pair.deliver("a", "u1", mail("later"))
        if within(2, lambda: relay.taken):
            wrong.append(f"a locked user has stored a script, and new mail goes to {relay.taken[0][1]}")
        expect(not wrong, "; ".join(wrong))


main(story)
