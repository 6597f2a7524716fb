"""Side b's disk is away with the only copy of a message, and the account moves to another pair. The disk then turns up.

The user must get the message. --control doesn't move the account.
"""
from fl_lib import *


def story(trigger):
    with Fleet() as fleet:
        old, new = fleet.add_pair("p1"), fleet.add_pair("p2")
        fleet.add_account("u0", old)
        old.deliver("a", "u0", mail("early"))
        old.part()
        old.deliver("b", "u0", mail("late"))
        old.kill("b")
        old.data("b").rename(old.folder / "first")
        for folder in (old.folder / "b").glob("witness*"):  # the stand-in's folder is away too
            if folder.is_dir():
                shutil.rmtree(folder)
        old.data("b").mkdir()
        old.start("b")
        old.link.heal()
        time.sleep(10)
        print(old.command("a", "loss", "acknowledge", "--yes").stdout)
        old.settle()
        if trigger:
            fleet.must("account", "move", address("u0"), "p2")
        old.stop("b")
        shutil.rmtree(old.data("b"))
        (old.folder / "first").rename(old.data("b"))
        old.start("b")
        owner = new if trigger else old
        arrived = within(25, lambda: "late" in owner.subjects("a", "u0").get("INBOX", []))
        expect(arrived, f"the user has {owner.subjects('a', 'u0')}; the old pair says: {old.command('a', 'status').stdout.splitlines()[0][:200]}")


main(story)
