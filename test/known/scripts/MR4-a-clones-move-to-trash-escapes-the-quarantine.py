#!/usr/bin/env python3
"""L70 in a shared folder. On a clone, a guest deletes the owner's message as most clients do, by way of the guest's own Trash.

In the control the guest expunges it where it is.
"""

from dr_lib import *
from harness import *


def run(pair, user, *commands):
    with pair.imap("a", user) as client:
        for command in commands:
            client.must(command)


def story(trigger):
    with Pair() as pair:
        pair.up()
        pair.deliver("a", "u0", mail("precious"))
        run(pair, "u0", f"SETACL INBOX {address('u1')} lrswite")
        pair.settle()
        pair.stop("a")  # it is cloned now, and the original never links again

        pair.link.cut()  # the drill
        boot(pair, "a")
        by_trash = ["MOVE 1 Trash", "SELECT Trash"] if trigger else []
        run(pair, "u1", f'SELECT "Shared/{address("u0")}/INBOX"', *by_trash, r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE")
        pair.stop("a")
        lose_witness(pair, "a")
        clone = image(pair, "a")

        new_machine(pair, "a")
        boot(pair, "a")
        must_link(pair)
        pair.kill("a")
        put_machine(pair, "a", clone)
        boot(pair, "a")
        come_to_rest(pair)
        if not any("precious" in shown(pair, "b", user) or quarantined(pair, "b", "precious", user) for user in ("u0", "u1")):
            undelete = pair.command("b", "undelete", address("u0")).stdout.strip()
            expect(is_loud(pair, "b"), f"the clone's deletion took production's mail, with no quarantine and status OK. The owner's undelete: {undelete}")


main(story)
