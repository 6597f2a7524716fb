#!/usr/bin/env python3
"""A drill on a copy of the stopped side a deletes mail. Its data is wiped, and it takes a's place. In the control its witness goes too."""

from dr_lib import boot, come_to_rest, expunge, image, is_loud, keeps, lose_witness, put_disk, put_machine
from harness import Pair, expect, mail, main


def story(trigger):
    with Pair() as pair:
        pair.up()
        pair.deliver("a", "u0", mail("precious"))
        pair.settle()
        pair.stop("a")
        clone = image(pair, "a")
        boot(pair, "a")
        pair.settle()
        pair.kill("a")

        pair.link.cut()
        put_machine(pair, "a", clone)
        boot(pair, "a")
        expunge(pair, "a", "precious")
        pair.stop("a")
        put_disk(pair, "a")
        if not trigger:
            lose_witness(pair, "a")
        boot(pair, "a")
        pair.link.heal()
        come_to_rest(pair)
        expect(keeps(pair, "b", "precious"), f"the drill's deletion took production's mail, and status is {'loud' if is_loud(pair, 'b') else 'OK'}")


main(story)
