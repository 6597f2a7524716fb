"""A volume's file system shuts itself down, as ext4 and XFS do after a disk's hiccup. Status says "mount it". Only an unmount, and a new mount,
bring such a file system back. But the server keeps `bodies/lock` open, so `umount` says "target is busy". After `umount -l` the check of the
file system is refused, and `mount` gives the same dead one. So the volume stays missing. The control stops the server for the remount.
"""

import subprocess
import sys

from harness import *
from st_lib import Disk, own_mounts, shell

own_mounts()


def story(trigger):
    with Pair() as pair:
        pair.prepare()
        first, _ = (Disk(pair, pair.folder / "a" / name, 400, "xfs" if "--xfs" in sys.argv else "ext4") for name in ("v1", "v2"))
        pair.config("a").write_text('volumes = ["v1", "v2"]\n' + pair.config("a").read_text())
        for side in SIDES:
            pair.start(side)
        pair.settle()
        pair.deliver("a", "u0", *(mail(f"m{i}", 100_000) for i in range(10)))
        device = shell("findmnt", "-no", "SOURCE", first.path).strip()

        def is_missing():
            return any("v1" in line and "missing" in line for line in pair.command("a", "status").stdout.splitlines())

        first.cut_power()
        pair.subjects("a", "u0")
        if not within(90, is_missing):
            raise Broken("the volume is not missing")
        time.sleep(5)
        if not trigger:
            pair.stop("a")
        refusal = subprocess.run(["umount", first.path], capture_output=True, text=True).stderr.strip()
        if refusal:
            shell("umount", "-l", first.path)
            subprocess.run(["mount", device, first.path])
        else:
            first.mount()
        if not trigger:
            pair.start("a")
        expect(within(30, pair.all_well), f"`umount` said {refusal.split(': ')[-1]!r}; after `umount -l` and `mount` the volume is still missing")


main(story)
