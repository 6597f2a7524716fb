#!/usr/bin/env python3
"""Side a moves a message to another account and back while apart. Only one of the two accounts has crossed when its disk is lost.
The new disk links while the folder beside its witness is missing. A client of b makes the same moves, and gets a second message.

--control has the stand-in read first.
"""

import shutil
import time

from harness import *

INBOX, TRASH = "Shared/u0@example.test/INBOX", "Shared/u0@example.test/Trash"


def story(trigger):
    with Pair() as pair:
        pair.up(users=2)
        with pair.imap("a", "u0") as client:
            for folder in "INBOX", "Trash":
                client.must(f"SETACL {folder} u1@example.test lrswite")
        pair.deliver("a", "u0", mail("moved"))
        pair.settle()

        def move(side, source, target):
            with pair.imap(side, "u1") as client:
                client.must(f'SELECT "{source}"')
                client.ask(f'UID MOVE 1:* "{target}"')

        def crossed():
            with pair.imap("b", "u1") as client:
                return client.count("INBOX") == 1

        pair.part()
        pair.deliver("a", "u0", mail("ballast"))
        with pair.imap("a", "u0") as client:  # a backlog, so that u0 crosses last
            client.must("SELECT INBOX")
            client.must("MOVE 2 Drafts")
            client.must("SELECT Drafts")
            for _ in range(13):
                client.must("COPY 1:* Drafts")
        move("a", INBOX, "Junk")
        move("a", "Junk", TRASH)
        pair.deliver("a", "u1", mail("marker"))
        pair.link.narrow(0.5)
        pair.link.heal()
        if not within(15, crossed):
            raise Broken("u1 did not cross")
        pair.kill("a")
        pair.link.narrow(None)
        shutil.rmtree(pair.data("a"))
        pair.data("a").mkdir()
        stand_in, late = pair.folder / "a/witness.stand-in", pair.folder / "late"
        if trigger:  # as one that is mounted late
            stand_in.rename(late)
        pair.start("a")
        pair.settle()
        move("b", INBOX, "Junk")
        move("b", "Junk", TRASH)
        if trigger:
            pair.stop("a")
            shutil.rmtree(stand_in, ignore_errors=True)
            late.rename(stand_in)
            pair.start("a")
        if not within(30, lambda: "took over what a lost disk had lodged" in pair.log("b")):
            raise Broken("the stand-in was not read")
        time.sleep(1)
        found = pair.subjects("b", "u0")
        expect(found.get("Trash") == ["moved"], f"the same moves on both sides left {found.get('Trash')} in Trash")


main(story)
