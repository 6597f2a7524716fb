#!/usr/bin/env python3
"""Side a loses all its metadata while side b's disk is replaced. A message's body is sound, but no command gives it back, and `loss acknowledge` destroys it.

--control leaves side b its disk.
"""

from bk_lib import *


def story(trigger):
    with Pair() as pair:
        pair.up(users=1)
        pair.deliver("a", "u0", mail("sound", 500_000))
        pair.settle()
        pair.stop(*SIDES)
        for folder in "meta", "outbox":
            shutil.rmtree(pair.data("a") / folder)
        if trigger:
            new_disk(pair, "b")
        pair.start("b")

        def well():
            if not pair.running("a"):  # it exits once, to recover
                pair.start("a")
            if "if both disks are gone for good" in pair.command("a", "status").stdout and trigger:
                pair.command("a", "resume", "--yes")
            pair.command("a", "loss", "acknowledge", "--yes")
            return pair.all_well()

        if not within(25, well):
            raise Broken("the pair is not well: " + pair.command("a", "status").stdout)
        if pair.subjects("a", "u0").get("INBOX") != ["sound"]:
            gone = within(25, lambda: not any(pair.data("a").glob("bodies/*.seg")))
            expect(not gone, "the message was not given back, and its sound body has been destroyed")


main(story)
