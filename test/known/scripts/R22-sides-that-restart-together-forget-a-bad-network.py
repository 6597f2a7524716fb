#!/usr/bin/env python3
"""D60: on a network that loses packets, with clients on one side, no message gets over two UIDs. This needs root and nftables.

Side a has a message that is too large to cross meanwhile, and a client reads side b. Each time both sides restart at once they link
for a moment, so b lists the message under a new UID and then hides it again. In the control they restart one at a time.
"""

import itertools
import re

from harness import *
from rp_lib import link_directly, lose_packets, own_network, status


def copy_only(pair):
    with contextlib.suppress(ValueError):
        return all(side and side.get("copy_only") for side in status(pair)["sides"])


def story(trigger):
    own_network()
    with Pair() as pair:
        pair.prepare(users=1)
        link_directly(pair)
        for side in SIDES:
            pair.start(side)
        pair.settle()
        pair.deliver("a", "u0", mail("old"))
        pair.everything("b", "u0")
        large, shown = mail("large", 30_000_000), set()

        def listed():
            """Reads the message if side b lists it, and says whether it did. With no answer, it returns None."""
            with contextlib.suppress(Broken, OSError), pair.imap("b", "u0", timeout=5) as client:
                client.must("SELECT INBOX")
                for line, _ in client.must("UID FETCH 1:* RFC822.SIZE").data:
                    if re.search(r"RFC822.SIZE \d{8}", line):
                        shown.add(uid := int(re.search(r"UID (\d+)", line)[1]))
                        client.ask(f"UID FETCH {uid} BODY.PEEK[]")
                        return True
                return False

        lose_packets(pair, 20)
        pair.deliver("a", "u0", large)
        end = time.monotonic() + 20
        for restarted in itertools.cycle([SIDES] if trigger else SIDES):
            within(4, listed)
            within(15, lambda: listed() is False and copy_only(pair))
            if len(shown) > 1 or time.monotonic() > end:
                break
            for side in restarted:
                pair.kill(side)
            for side in restarted:
                pair.start(side)
            within(30, lambda: all(map(pair.listening, SIDES)))
        lose_packets(pair, 0)
        pair.settle(120)
        expect(within(60, listed), "the message is not shown after the repair")
        expect(len(shown) <= 2, f"the network was bad once, and side b showed one message under the UIDs {sorted(shown)}")


main(story)
