#!/usr/bin/env python3
"""A folder's only message has lost its body with a disk. DELETE of that folder gets OK on the linked pair, and the folder is still listed.

--control lets the body cross before the disk is lost.
"""

import shutil

from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up()
        with pair.imap("a", "u0") as client:
            client.must("CREATE Orders")
        pair.settle()

        def count():
            with pair.imap("b", "u0") as client:
                return client.count("Orders")

        pair.part()
        pair.deliver("a", "u0+Orders", mail("an order", attachment=3_000_000))
        if trigger:
            pair.link.narrow(1)
        pair.link.heal()
        if not within(30, lambda: count() == 1):
            raise Broken("the folder did not cross")
        if not trigger:
            pair.settle()
        pair.kill("a")
        shutil.rmtree(pair.data("a"))
        pair.data("a").mkdir()
        pair.start("a")
        if trigger and not within(30, lambda: "neither side has a sound copy" in pair.log("b") and count() == 0):
            raise Broken("side b calls nothing lost")

        with pair.imap("b", "u0") as client:
            client.must("DELETE Orders")
            listed = client.folders()
        expect("Orders" not in listed, "DELETE got OK, and the folder is still listed")


main(story)
