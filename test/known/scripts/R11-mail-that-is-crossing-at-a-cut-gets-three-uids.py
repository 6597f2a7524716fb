#!/usr/bin/env python3
"""B11: one break of the link gives a message one new UID at most, so clients see it under two.

The link fails one way first: side a's new mail reaches b, and the UID that b gives it doesn't come back. Clients then read both sides.
A cut can miss that moment, so there are up to three, each with other accounts. In the control both ways fail at once.
"""

from harness import *

USERS, CUTS = 8, 3


class OneWayLink(Link):
    muted = ""  # the sides whose bytes are lost

    def _pump(self, source, sink, sender):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 20):
                if sender not in self.muted:
                    sink.sendall(data)
        hang_up(source, sink)


def uids(pair, user):
    return {uid for side in SIDES for uid, _, body in pair.everything(side, user)["INBOX"][1] if subject_of(body) == "crossing"}


def story(trigger):
    with Pair() as pair:
        pair.link = OneWayLink()
        pair.up(users=USERS * CUTS)
        for cut in range(CUTS):
            users = [f"u{cut * USERS + i}" for i in range(USERS)]
            for user in users:
                pair.deliver("b", user, mail("old"))
                uids(pair, user)
            pair.settle()
            pair.link.muted = "b" if trigger else "ab"
            for sender in [background(pair.deliver, "a", user, mail("crossing")) for user in users]:
                sender.join()
            time.sleep(0.5)
            pair.part()
            apart = {user: uids(pair, user) for user in users}
            pair.link.muted = ""
            pair.meet()
            for user in users:
                shown = apart[user] | uids(pair, user)
                expect(len(shown) <= 2, f"one cut, and clients saw one message under the UIDs {sorted(shown)}")


main(story)
