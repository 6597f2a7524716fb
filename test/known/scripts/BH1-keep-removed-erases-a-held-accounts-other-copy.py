#!/usr/bin/env python3
"""`--assume` has left an account's older mail on another pair. The account is put under a legal hold, and is then removed.
`keep_removed` must pass all of its mail by. In the control the hold is set before the `--assume` too, so that copy knows of it.
"""

from fl_lib import *


def story(trigger):
    with Fleet() as fleet:
        owner, other = (fleet.add_pair(name, 'keep_removed = "3s"') for name in ("p1", "p2"))
        name = address("u0")
        fleet.add_account("u0", other)
        other.deliver("a", "u0", mail("evidence"))
        if not trigger:
            other.must("a", "account", "set", name, "--legal-hold")
        fleet.move("u0", owner, "--assume")
        within(10, lambda: all(owner.can_log_in(side, "u0") for side in SIDES))
        owner.must("a", "account", "set", name, "--legal-hold")
        other.must("a", "export", "--pair", "p2", name, other.folder / "before")
        if exported(other.folder / "before") != ["evidence"]:
            raise Broken("p2 lacks the mail")

        fleet.must("account", "remove", name)
        time.sleep(15)
        found = []
        for pair in owner, other:
            pair.command("a", "export", "--deleted", "--pair", pair.name, name, pair.folder / "out")
            found += exported(pair.folder / "out")
        refusal = owner.command("a", "account", "erase", name)
        if "legal hold" not in refusal.stdout:
            raise Broken("there is no hold: " + refusal.stdout)
        expect("evidence" in found, f"keep_removed erased the only copy of held mail, and status is {'OK' if other.all_well() else 'not OK'}")


main(story)
