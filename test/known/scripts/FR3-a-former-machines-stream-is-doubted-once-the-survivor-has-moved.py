#!/usr/bin/env python3
"""Side b's host is cut off from its peer and etcd, but not from its stand-in or its own site's clients. The healer replaces it, and it serves on.
Side a is then moved, as for a drain. The old b takes mail, a flag and a deletion, lodges them with the stand-in, and dies.
The pair takes that stream for a drill's. The mail is missing until an operator admits it.

--control doesn't move side a.
"""

from fh_lib import *


def story(trigger):
    with Fleet(6) as fleet:
        fleet.add_pair("p1")
        a, b, stand_in = fleet.parts("p1")
        fleet.deliver(a, "p1", "u0", mail("flagged"), mail("deleted"))
        time.sleep(1)
        others = [host for host in fleet.hosts.values() if host not in (b, stand_in)] + ["etcd"]
        fleet.cut(b, *others)
        fleet.await_replaced("p1", b)
        if trigger:
            fleet.must("side", "move", "p1", "a")
            fleet.await_replaced("p1", a)
        if fleet.parts("p1")[2] is not stand_in:
            raise Broken("the stand-in has changed")
        fleet.deliver(b, "p1", "u0", mail("late"))
        with fleet.imap(b, "p1", "u0") as client:
            for command in "SELECT INBOX", "STORE 1 +FLAGS (\\Flagged)", "STORE 2 +FLAGS (\\Deleted)", "EXPUNGE":
                client.must(command)
        time.sleep(1)

        def inbox():
            with fleet.imap(fleet.parts("p1")[0], "p1", "u0") as client:
                client.must("EXAMINE INBOX")
                return {subject_of(body): flags for _, flags, body in client.fetch()}

        right = {"flagged": ["\\Flagged"], "late": []}
        b.crash()
        expect(within(70, lambda: time.sleep(1) or inbox() == right), f"70 s after the old b died INBOX has {inbox()}, and should have {right}")


main(story)
