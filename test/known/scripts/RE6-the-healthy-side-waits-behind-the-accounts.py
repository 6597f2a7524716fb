#!/usr/bin/env python3
"""The side that stayed up must take mail and logins within 3 s, while its peer fetches changes to other accounts.

While b is stopped, a domain of 100,000 accounts gets a new quota. The link has 2 Mbit/s. Clients use only side a, and accounts
of another domain. The control leaves the quota out.
"""

from harness import *
from ac_lib import rcpt


def story(trigger):
    with Pair() as pair:
        pair.up(accounts="".join(f"p{i}@big.test:{{PLAIN}}secret\n" for i in range(100_000)))
        pair.stop("b")
        if trigger:
            pair.must("a", "account", "set", "*@big.test", "--quota", "2GiB")
        pair.link.narrow(2)
        pair.start("b")
        if not within(90, lambda: pair.listening("b")):
            raise Broken("b did not start")
        end, wrong = time.monotonic() + 25, []

        def watch(what, works):
            longest, refused = 0, 0
            while (began := time.monotonic()) < end:
                refused += not works()
                longest = max(longest, time.monotonic() - began)
                time.sleep(0.1)
            print(said := f"{what} waited up to {longest:.1f} s, and was refused {refused} times")
            if longest > 3 or refused:
                wrong.append(said)

        clients = [background(watch, "RCPT", lambda: rcpt(pair, "a", "u0").startswith("250")), background(watch, "LOGIN", lambda: pair.can_log_in("a", "u1"))]
        for client in clients:
            client.join()
        expect(not wrong, "on the side that stayed up, " + "; ".join(wrong))


main(story)
