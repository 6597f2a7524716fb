#!/usr/bin/env python3
"""`--release-legal-hold --pair` is to release only a copy on a pair that doesn't own the account: "The owner's hold stays."
The operator follows grow.md, and runs the command on each of that pair's servers. The control runs it on one.
"""

from fl_lib import *


def story(trigger):
    with Fleet() as fleet:
        old, new = (fleet.add_pair(name, 'keep_deleted = "2s"') for name in ("p1", "p2"))
        name = address("u0")
        fleet.add_account("u0", new)
        new.deliver("a", "u0", mail("stray"))
        fleet.move("u0", old, "--assume")
        within(10, lambda: all(old.can_log_in(side, "u0") for side in SIDES))
        old.must("a", "account", "set", name, "--legal-hold")
        old.deliver("a", "u0", mail("evidence"))
        expunge_all(old, "a", "u0")

        if "--release-legal-hold --pair p2" not in fleet.command("account", "move", "--discard", name, "p2", timeout=5).stdout:
            raise Broken("the move did not ask for the release")
        release = "account", "set", name, "--release-legal-hold", "--pair", "p2"
        new.command("a", *release)
        if not within(60, lambda: fleet.owner("u0") == "p2"):  # it goes on by itself
            raise Broken("the move did not go on")
        time.sleep(2)
        done = new.command("b", *release) if trigger else None
        if is_held(new, "u0"):
            return

        def kept():
            shutil.rmtree(new.folder / "out", ignore_errors=True)
            new.must("a", "export", "--deleted", name, new.folder / "out")
            time.sleep(1)
            return exported(new.folder / "out")

        within(70, lambda: not kept())
        raise Bug(f"the release of a copy exited with {done and done.returncode}, and lifted the owner's hold; the held mail is now {kept()}")


main(story)
