#!/usr/bin/env python3
"""An account was placed on p2 before its own pair joined the fleet, and is put under a legal hold. The operator then runs
`pair reclaim`, while p2 is paused for a few seconds. Only a release may lift the hold. --control doesn't pause p2.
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
        within(10, lambda: other.can_log_in("a", "u0"))
        other.must("a", "account", "set", name, "--legal-hold")
        for side in SIDES:
            lone.start(side)
        time.sleep(8)
        for side in SIDES * trigger:
            other.signal(side, signal.SIGSTOP)
        reclaimed = fleet.command("pair", "reclaim", "p1", timeout=20)
        print(reclaimed.stdout)
        for side in SIDES:
            other.signal(side, signal.SIGCONT)
        if reclaimed.returncode != 0 and trigger and fleet.owner("u0") == "p2":
            return  # the account stays with its hold
        if not within(20, lambda: all(lone.can_log_in(side, "u0") for side in SIDES)):
            raise Broken("p1 doesn't serve the account")
        within(10, lambda: is_held(lone, "u0"))
        purge = lone.command("a", "mail", "expunge", name, "--folder", "*", "--every-message", "--purge")
        lone.must("a", "export", "--deleted", name, lone.folder / "out")
        expect(exported(lone.folder / "out") == ["evidence"], f"with no release of the hold, a purge exited with {purge.returncode}, and the mail is gone")


main(story)
