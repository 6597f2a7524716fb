#!/usr/bin/env python3
"""The same MOVE to another account, made on both sides while they are apart, makes one message.

Between the two, a short link carries the copy, but not the original's deletion, and the user files that copy.
--control leaves that link out.
"""

from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up()
        with pair.imap("a", "u1") as owner:
            owner.must(f"SETACL INBOX {address('u0')} lrswite")
        pair.deliver("a", "u1", mail("moved"))
        pair.settle()

        def move(side):
            with pair.imap(side, "u0") as guest:
                guest.must(f'SELECT "Shared/{address("u1")}/INBOX"')
                guest.must("UID MOVE 1 INBOX")

        pair.part()
        pair.deliver("b", "u1", *(mail(f"backlog {n}") for n in range(3000)))
        move("b")
        if trigger:
            with pair.imap("a", "u0") as guest:
                pair.link.narrow(0.2)
                pair.link.heal()
                within(30, lambda: pair.log("a").count("linked to the peer") > 1)
                within(30, lambda: "MESSAGES 1" in repr(guest.ask("STATUS INBOX (MESSAGES)")))
            pair.part()
        with pair.imap("a", "u0") as guest:
            if guest.count():
                guest.must("SELECT INBOX")
                guest.must("MOVE 1 Trash")
        move("a")
        pair.link.narrow(1000)
        pair.meet()
        with pair.imap("a", "u0") as guest:
            expect((copies := guest.count() + guest.count("Trash")) == 1, f"the message is there {copies} times")


main(story)
