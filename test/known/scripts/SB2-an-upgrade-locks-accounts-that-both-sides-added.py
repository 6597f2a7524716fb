#!/usr/bin/env python3
"""Both sides run 1.1.0, and b is stopped for its upgrade. An account is added on a. As that command advises, it is run on b too,
with the same password. Then b starts with the new release. The user must still be able to log in.

In the control b starts with 1.1.0 again.
"""

from harness import *


def story(trigger):
    with Pair() as pair:
        pair.programs = dict.fromkeys(SIDES, os.environ["TWINBOX_1_1"])
        pair.up()
        pair.stop("b")
        time.sleep(1)
        for side in SIDES:
            print(pair.command(side, "account", "add", address("ann"), stdin="secret\n").stdout)
        if not within(5, lambda: pair.can_log_in("a", "ann")):
            raise Broken("the account was not added")
        if trigger:
            del pair.programs["b"]
        pair.start("b")
        time.sleep(6)
        print(pair.command("b", "status").stdout[:600])
        refuse = [side for side in SIDES if not pair.can_log_in(side, "ann")]
        stored = [line.split(":")[1][:14] for side in SIDES for line in (pair.folder / side / "passwd").read_text().splitlines() if line.startswith("ann")]
        expect(not refuse, f"sides {refuse} refuse the only password that the account was ever given; the files have {stored}")


main(story)
