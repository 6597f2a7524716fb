"""Side b dies with a message that a lacks. It is restored from b's backup, and its user deletes it. The account moves to another pair and back.

`restore server` on b must not bring the message back. --control leaves the account where it is.
"""
from dr_lib import boot, expunge, must_link, put_disk, shown
from fl_lib import *


def story(trigger):
    with Fleet() as fleet:
        pair, _ = fleet.add_pair("p1"), fleet.add_pair("p2")
        fleet.add_account("u0", pair)
        pair.deliver("a", "u0", mail("early"))
        pair.part()
        pair.deliver("b", "u0", mail("late"))
        pair.must("b", "backup", pair.folder / "backups")
        pair.kill("b")
        put_disk(pair, "b")
        for folder in (pair.folder / "b").glob("witness*"):
            if folder.is_dir():
                shutil.rmtree(folder)
        boot(pair, "b")
        must_link(pair)
        pair.command("a", "loss", "acknowledge", "--yes")
        pair.settle()
        pair.must("a", "restore", "account", pair.folder / "backups", address("u0"))
        expunge(pair, "a", "late")
        pair.settle()
        if trigger:
            fleet.must("account", "move", address("u0"), "p2")
            time.sleep(3)
            fleet.must("account", "move", address("u0"), "p1")
        pair.stop("b")
        put_disk(pair, "b")
        pair.must("b", "restore", "server", pair.folder / "backups")
        boot(pair, "b")
        must_link(pair)
        time.sleep(3)
        expect(shown(pair, "a") == ["early"], f"the account has {shown(pair, 'a')}")


main(story)
