#!/usr/bin/env python3
"""B11: one spell of a bad network gives a message one new UID at most, so clients see it under two. This needs root and nftables.

A message crosses a copy-only link, and clients read it on both sides. In the control the network is good.
"""

from harness import *
from rp_lib import link_directly, lose_packets, own_network


def uids(pair, side, user):
    """A side that is slow to answer over such a network has shown nothing."""
    with contextlib.suppress(Broken, OSError):
        return {uid for uid, _, body in pair.everything(side, user)["INBOX"][1] if subject_of(body) == "new"}
    return set()


def story(trigger):
    own_network()
    with Pair() as pair:
        shown = {f"u{i}": set() for i in range(14)}
        pair.prepare(users=len(shown))
        link_directly(pair)
        for side in SIDES:
            pair.start(side)
        pair.settle()
        for user in shown:
            pair.deliver("a", user, mail("old"))
        pair.settle()
        sent = []

        def look():
            for user in sent:
                for side in SIDES:
                    shown[user] |= uids(pair, side, user)
            return max(shown.values(), key=len)

        lose_packets(pair, 18 if trigger else 0)
        for user in shown:
            pair.deliver("a", user, mail("new"))
            sent.append(user)
            time.sleep(1.5)
            if len(look()) > 1:
                break
        lose_packets(pair, 0)
        pair.settle(120)
        most = look()
        expect(len(most) <= 2, f"the network was bad once, and clients saw one message under the UIDs {sorted(most)}")
        expect(all(shown[user] for user in sent), "a message was never shown")


main(story)
