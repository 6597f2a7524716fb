#!/usr/bin/env python3
"""An account was placed on p2 before its own pair joined the fleet, and is put under a legal hold. The operator then runs
`pair reclaim`, as status and grow.md say. Only a release may lift the hold. The control sets the hold after the reclaim.
"""

from fl_lib import *


def story(trigger):
    with Fleet() as fleet:
        lone, name = fleet.lone("p1", users=1), address("u0")
        for side in SIDES:
            lone.start(side)
        other = fleet.add_pair("p2")
        lone.settle()
        lone.deliver("a", "u0", mail("evidence"))
        fleet.must("account", "import", str(lone.folder / "a" / "passwd"))
        fleet.register(lone)
        for side in SIDES:
            lone.stop(side)
            fleet.enlist(lone, side)
            lone.start(side) if not trigger else None
        if trigger:
            within(10, lambda: other.can_log_in("a", "u0"))
            other.must("a", "account", "set", name, "--legal-hold")
            for side in SIDES:
                lone.start(side)
        time.sleep(8)
        reclaimed = fleet.command("pair", "reclaim", "p1")
        if reclaimed.returncode or "hold" in reclaimed.stdout:
            return  # the operator is told
        if not within(20, lambda: all(lone.can_log_in(side, "u0") for side in SIDES)):
            raise Broken("p1 doesn't serve the account")
        if not trigger:
            lone.must("a", "account", "set", name, "--legal-hold")
        time.sleep(3)
        print(other.command("a", "status").stdout)
        purge = lone.command("a", "mail", "expunge", name, "--folder", "*", "--every-message", "--purge")
        lone.must("a", "export", "--deleted", name, lone.folder / "out")
        expect(exported(lone.folder / "out") == ["evidence"], f"with no release, the hold is {is_held(lone, 'u0')}; a purge exited with {purge.returncode}, and the mail is gone")


main(story)
