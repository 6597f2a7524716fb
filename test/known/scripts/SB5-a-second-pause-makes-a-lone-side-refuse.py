#!/usr/bin/env python3
"""The only side is paused, runs for a second, and is paused again, as for two snapshots. That may cost time, but must refuse nothing.

In the control it is paused once. With --old it runs 1.1.0.
"""

from ac_lib import *
from harness import *


def story(trigger):
    with Pair() as pair:
        if "--old" in sys.argv:
            pair.programs = dict.fromkeys(SIDES, os.environ["TWINBOX_1_1"])
        pair.up()
        pair.kill("b")
        time.sleep(3)
        session, replies = pair.at_end.enter_context(pair.imap("a", "u0")), {}
        asks = {"NOOP": lambda: session.ask("NOOP"), "LOGIN": lambda: log_in(pair, "a", address("u1"), "secret")[1], "RCPT": lambda: rcpt(pair, "a", "u2")}
        pair.signal("a", signal.SIGSTOP)
        clients = [background(lambda name: replies.update({name: str(asks[name]())}), name) for name in asks]
        time.sleep(1.5)
        pair.signal("a", signal.SIGCONT)
        if trigger:
            time.sleep(1)
            pair.signal("a", signal.SIGSTOP)
            time.sleep(7)
            pair.signal("a", signal.SIGCONT)
        for client in clients:
            client.join()
        expect(all(replies[name].startswith(("OK", "250")) for name in asks), replies)


main(story)
