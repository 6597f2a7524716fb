#!/usr/bin/env python3
"""A side with a new disk that was paused, and can reach its peer, must hear of a lock before it lets a sender in.

Side b starts, and is paused before it has linked. So that the pause always comes first, the link is cut for those few milliseconds.
An account is then locked on a. In the control b keeps its disk.
"""

from harness import *
from ac_lib import *


def story(trigger):
    with Pair() as pair:
        pair.prepare()
        serve_postfix(pair)
        start_both(pair)
        pair.stop("b")
        if trigger:
            shutil.rmtree(pair.data("b"))
            pair.data("b").mkdir()
        pair.link.cut()
        pair.start("b")
        if not within(20, lambda: pair.listening("b")):
            raise Broken("b did not start")
        pair.signal("b", signal.SIGSTOP)
        time.sleep(0.1)
        pair.link.heal()
        time.sleep(3)
        pair.must("a", "account", "lock", address("u0"))

        verdicts = []
        senders = [background(lambda: verdicts.append(smtp_auth(pair, "b", address("u0"), "secret"))) for _ in range(3)]
        time.sleep(0.5)
        pair.signal("b", signal.SIGCONT)
        for sender in senders:
            sender.join()
        expect("OK" not in verdicts, f"Postfix is told that the locked user may send: {verdicts}")


main(story)
