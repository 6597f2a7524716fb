#!/usr/bin/env python3
"""Machine b is replaced. In a later outage a is restarted alone. Both machines are lost, and the first b returns.

It is back about 1.5 times as late as it was replaced. --control leaves out a's restart. --old runs 1.1.0.
"""

from dr_lib import *
from harness import *


def story(trigger):
    with Pair() as pair:
        if "--old" in sys.argv:
            pair.programs = dict.fromkeys(SIDES, os.environ["TWINBOX_1_1"])
        pair.up()
        deliver_to_all(pair, "a", "one")
        numbers(pair, "a")
        pair.settle()
        time.sleep(1)
        pair.stop("b")
        first = image(pair, "b")
        time.sleep(128)  # from here on a jump grows more slowly than a new skip
        new_machine(pair, "b")
        boot(pair, "b")
        pair.settle()

        pair.stop("b")
        time.sleep(60)
        if trigger:
            pair.stop("a")
            boot(pair, "a")
        deliver_to_all(pair, "a", "two")
        before = numbers(pair, "a")

        pair.stop("a")
        new_machine(pair, "a")
        put_machine(pair, "b", first)
        boot(pair, "a", "b")
        must_link(pair)
        deliver_to_all(pair, "a", "three")
        for (user, validity, uid), subject in numbers(pair, "a").items():
            top = max((key[2] for key in before if key[:2] == (user, validity)), default=0)
            expect(subject != "three" or uid > top, f"{user}'s new mail has UID {uid}, and clients have seen {top} under that UIDVALIDITY")


main(story)
