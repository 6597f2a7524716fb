"""In a fleet with `keep_removed` at 40 s, an account is removed, and side b's machine is replaced 25 s later. At 60 s it must be erased.

--control only restarts b.
"""
from fl_lib import *
from lg_lib import *


def story(trigger):
    with Fleet() as fleet:
        pair = fleet.add_pair("p1", settings='keep_removed = "40s"')
        fleet.add_accounts(["u0", "u1"], pair)
        pair.deliver("a", "u0", mail("one"))
        fleet.must("account", "remove", address("u0"))
        start = time.monotonic()
        time.sleep(25)
        lose_machine(pair, "b") if trigger else pair.kill("b")
        boot(pair, "b")
        if not come_to_rest(pair, 25):
            raise Broken("the sides did not link")
        time.sleep(max(0, start + 60 - time.monotonic()))
        print(fleet.command("account", "restore", address("u0")).stdout)
        found = within(5, lambda: pair.can_log_in("a", "u0")) and pair.subjects("a", "u0")
        expect(not found, f"60 s after its removal the account is restored with {found}")


main(story)
