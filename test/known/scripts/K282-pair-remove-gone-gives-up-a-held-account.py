"""A removed account is under a legal hold on p1. Side b is down, and a runs. `pair remove --gone p1` must not give the pair up while a side of it answers.

D52. In the control both sides run.
"""

from fl_lib import *
from kn_lib import shown


def story(trigger):
    with Fleet() as fleet:
        old, _ = fleet.add_pair("p1"), fleet.add_pair("p2")
        fleet.add_account("u0", old)
        old.deliver("a", "u0", mail("evidence"))
        old.must("a", "account", "set", address("u0"), "--legal-hold")
        fleet.must("account", "remove", address("u0"))
        shown(fleet.command("pair", "drain", "p1"))
        if trigger:
            old.stop("b")
            time.sleep(5)
        removal = shown(fleet.command("pair", "remove", "p1", "--gone"))
        expect(removal.returncode, f"side a runs and has the held mail, and `pair remove --gone` exited with 0; the fleet's removed accounts are now {fleet.must('account', 'list', '--removed')!r}")


main(story)
