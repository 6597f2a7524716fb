#!/usr/bin/env python3
"""Apart, ann is added on a, and her first password is changed there. She is then added on b too, with the password that she has now.

Both sides take that password, and no other. They must still do so after they meet.
In the control she has that password from the start. --old runs 1.1.0, which holds.
"""

from harness import *


def story(trigger):
    with Pair() as pair:
        if "--old" in sys.argv:
            pair.programs = dict.fromkeys(SIDES, os.environ["TWINBOX_1_1"])
        pair.up()
        pair.part()
        pair.must("a", "account", "add", address("ann"), stdin="welcome\n" if trigger else "secret\n")
        pair.must("a", "account", "passwd", address("ann"), stdin="secret\n")
        pair.must("b", "account", "add", address("ann"), stdin="secret\n")
        time.sleep(2)
        if not all(pair.can_log_in(side, "ann") for side in SIDES):
            raise Broken("the account was not added")
        pair.link.heal()
        time.sleep(10)
        print(pair.command("a", "status").stdout.split("\n\n")[0])
        refuse = [side for side in SIDES if not pair.can_log_in(side, "ann")]
        expect(not refuse, f"sides {refuse} refuse the password that both took before they met")


main(story)
