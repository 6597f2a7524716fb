#!/usr/bin/env python3
"""While b is stopped for its upgrade from 1.1.0, mail comes and is deleted on a. Side a is upgraded too, and later gets a new disk.

Status said OK with both sides on this release, so `undelete` must bring the mail back. --control runs this release throughout.
"""

from tb_lib import *


def story(trigger):
    with Pair() as pair:
        give_room(pair)
        if trigger:
            pair.programs = dict.fromkeys(SIDES, OLD)
        pair.up(users=1)
        pair.stop("b")
        pair.deliver("a", "u0", mail("invoice"))
        expunge(pair, "a", "invoice")
        for side in "ba":
            upgrade(pair, side)
        time.sleep(5)
        pair.must("a", "verify")
        replace_disk(pair, "a")
        said = pair.command("a", "undelete", address("u0")).stdout.strip()
        expect(shown(pair, "a") == ["invoice"], f"status and verify said OK, and one new disk has lost the deleted mail: {said}")


main(story)
