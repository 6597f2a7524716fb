#!/usr/bin/env python3
"""An account was renamed, and later removed, before its pair joined a fleet. "The fleet can list, hold, export and erase those."
The operator gives the name and the key that `account list --removed` prints. In the control it was not renamed.
"""

from fl_lib import *


def story(trigger):
    with Fleet() as fleet:
        lone = fleet.lone("p1", users=2)
        for side in SIDES:
            lone.start(side)
        lone.settle()
        lone.deliver("a", "u0", mail("evidence"))
        name = key = address("u0")
        if trigger:
            lone.must("a", "account", "rename", key, name := address("ann"))
        lone.must("a", "account", "remove", name)
        time.sleep(2)
        fleet.join(lone)
        if not within(10, lambda: name in fleet.must("account", "list", "--removed")):
            raise Broken("the account is not listed")
        tries = [lone.command("a", "account", "set", name, "--legal-hold", *more) for more in ([], ["--key", key])]
        expect(any(done.returncode == 0 for done in tries), " ".join(done.stdout.strip() for done in tries))


main(story)
