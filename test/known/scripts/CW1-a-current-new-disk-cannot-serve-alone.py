#!/usr/bin/env python3
"""Side b gets a new disk behind 3 Mbit/s. Status calls it current while bodies are still crossing, and the link is cut.

A side that is current must serve its users alone. --control lets the bodies cross first.
"""

from dr_lib import *
from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up(users=1)
        pair.deliver("a", "u0", *(mail(f"m{i}", 500_000) for i in range(60)))
        pair.settle()
        pair.stop("b")
        put_disk(pair, "b")
        pair.link.narrow(3)
        boot(pair, "b")
        if not (trigger and within(20, lambda: status(pair, "b").get("current"))):
            pair.link.narrow(None)
            pair.settle()
        pair.part()
        with Imap(pair.ports["b"]["imap"]) as client:
            if (reply := client.login("u0")).ok:
                reply = client.ask("SELECT INBOX")
        expect(reply.ok, f"side b was current, but once it is alone its user gets: {reply}")


main(story)
