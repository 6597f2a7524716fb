#!/usr/bin/env python3
"""An account is under a legal hold on p2, and has older mail on p1. The operator names p1 with `--assume`,
while p2 is paused for a few seconds. Only a release may lift the hold. --control doesn't pause p2.
"""

from fl_lib import *


def story(trigger):
    with Fleet() as fleet:
        first, other, name = fleet.add_pair("p1"), fleet.add_pair("p2"), address("u0")
        fleet.add_account("u0", first)
        first.deliver("a", "u0", mail("evidence"))
        fleet.move("u0", other, "--assume")
        within(10, lambda: all(other.can_log_in(side, "u0") for side in SIDES))
        other.must("a", "account", "set", name, "--legal-hold")
        for side in SIDES * trigger:
            other.signal(side, signal.SIGSTOP)
        assumed = fleet.command("account", "move", "--assume", name, "p1", timeout=25)
        for side in SIDES:
            other.signal(side, signal.SIGCONT)
        if assumed.returncode != 0 and trigger and fleet.owner("u0") == "p2":
            return  # the account stays with its hold
        if not within(20, lambda: all(first.can_log_in(side, "u0") for side in SIDES)):
            raise Broken("p1 doesn't serve the account")
        expect(within(10, lambda: is_held(first, "u0")), f"the hold is gone with no release; the command said {assumed.stdout.strip()!r}")


main(story)
