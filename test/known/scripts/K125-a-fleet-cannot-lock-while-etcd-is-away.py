"""While etcd is away, a stolen account of a fleet can't be shut out: `account lock` and `account passwd` fail on its own servers, and the old password goes on working.

D46 and D95. In the control etcd is there.
"""

from fl_lib import *


def story(trigger):
    with Fleet() as fleet:
        pair = fleet.add_pair("p1")
        fleet.add_account("u0", pair)
        if trigger:
            fleet.host.kill("etcd")
        done = [pair.command(side, "account", "lock", address("u0")) for side in SIDES]
        print(done[0].stdout)
        time.sleep(3)
        opens = [side for side in SIDES if pair.can_log_in(side, "u0")]
        expect(not opens, f"`account lock` exited with {[one.returncode for one in done]} on the two sides, and the password still works on {opens}")


main(story)
