#!/usr/bin/env python3
"""A backup of a side that is not yet rebuilt must be used only if it is named.

Side a gets a new disk, and b dies while the deleted mail that is under a legal hold is crossing. The trigger: a's nightly backup
runs before the restore.
"""

from bk_lib import *
from fl_lib import exported


def story(trigger):
    with Pair() as pair:
        pair.up()
        backups, name, subjects = pair.folder / "backups", address("u0"), [f"m{i:02}" for i in range(40)]
        pair.must("a", "account", "set", name, "--legal-hold")
        pair.deliver("b", "u0", *(mail(subject, 100_000) for subject in subjects))
        expunge(pair, "b", "u0", ".*")
        time.sleep(2)
        pair.settle()
        pair.must("a", "backup", backups)

        pair.stop("a")
        new_disk(pair, "a")
        pair.link.narrow(1)
        pair.start("a")
        time.sleep(6)
        print(pair.command("a", "status").stdout)
        pair.kill("b")
        pair.link.narrow(None)
        time.sleep(3)
        if trigger:
            done = pair.command("a", "backup", backups)
            print(done.stdout, "the backup exited with", done.returncode, "and the folder has", sorted(path.name for path in backups.glob("2*")))

        for side in SIDES:
            new_disk(pair, side)
        if pair.command("a", "restore", "server", backups).returncode:
            return  # the operator has been told
        start_restored(pair)
        pair.must("a", "export", "--deleted", name, pair.folder / "out")
        now = exported(pair.folder / "out")
        expect(now == subjects, f"`restore server` exited with 0, and {len(now)} of {len(subjects)} held messages are back, though the folder has a whole backup")


main(story)
