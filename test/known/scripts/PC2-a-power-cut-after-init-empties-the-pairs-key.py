#!/usr/bin/env python3
"""The power fails a few seconds after `twinbox init` has exited with 0. This needs root, and XFS."""

from harness import *
from st_lib import Disk, own_mounts


def contents(folder):
    return {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def story(trigger):
    own_mounts()
    with Pair() as pair:
        disk = Disk(pair, pair.folder / "disk", 400, "xfs")
        made = disk.path / "pair"
        subprocess.run([pair.program("a"), "init", "127.0.0.1", "127.0.0.2", "--dir", made], check=True, stdout=subprocess.DEVNULL)
        written = contents(made)
        with open(disk.path / "other", "wb") as other:  # any other program's sync commits the files' names
            os.fsync(other.fileno())
        time.sleep(2)
        if trigger:
            disk.cut_power()
        disk.remount()
        left = contents(made)
        spoilt = {name: len(left[name]) if name in left else "gone" for name in sorted(written) if left.get(name) != written[name]}
        expect(not spoilt, f"init exited with 0, but its files now have these sizes: {spoilt}")


main(story)
