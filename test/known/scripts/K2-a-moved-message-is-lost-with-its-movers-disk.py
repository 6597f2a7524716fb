#!/usr/bin/env python3
"""Apart, side b moves a message and side a, with `keep_deleted = 0`, deletes it. Side b's disk is lost when the move has crossed, and the body has not.

The move wins, so the message must be there. --control leaves `keep_deleted` as it is.
"""

from bk_lib import *


def story(trigger):
    with Pair() as pair:
        pair.up(users=1, settings='keep_deleted = "0s"' if trigger else "")
        pair.deliver("a", "u0", mail("saved", 2_000_000))
        pair.settle()
        pair.part()
        with pair.imap("b", "u0") as client:
            client.must("SELECT INBOX")
            client.must("MOVE 1 Sent")
        expunge(pair, "a", "u0", "saved")
        within(25 if trigger else 1, lambda: not any(pair.data("a").glob("bodies/*.seg")))
        pair.link.narrow(0.3)
        pair.link.heal()
        if not within(20, lambda: "only bodies are left" in pair.command("a", "status").stdout or pair.all_well()):
            raise Broken("the move did not cross")
        new_disk(pair, "b")
        pair.link.narrow(None)
        pair.start("b")
        within(20, lambda: "lost on both sides" in pair.command("a", "loss").stdout or pair.all_well())
        expect(pair.subjects("a", "u0").get("Sent") == ["saved"], "the moved message is gone: " + pair.command("a", "status").stdout.splitlines()[0])


main(story)
