"""Volumes that can be unmounted, and a search of a side's files. They take root."""

from harness import *
from st_lib import own_mounts, shell  # noqa: F401


class Volume:
    """A folder that is mounted at a side's path, as a disk would be."""

    def __init__(self, pair, side, name):
        self.path, self.disk = pair.folder / side / name, pair.folder / f"disk-{side}-{name}"
        self.path.mkdir()
        self.disk.mkdir()
        self.mount()
        pair.at_end.callback(lambda: subprocess.run(["umount", "-l", self.path], stderr=subprocess.DEVNULL))

    def mount(self):
        shell("mount", "--bind", self.disk, self.path)

    def unmount(self):
        shell("umount", "-l", self.path)


def mail_bytes(folder):
    return sum(file.stat().st_size for file in folder.rglob("*.seg"))


def empty(folder):
    for path in folder.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def serve(pair, side):
    pair.start(side)
    if not within(30, lambda: pair.listening(side)):
        raise Broken(f"side {side} did not start: " + pair.log(side)[-400:])


def files_with(folder, texts):
    """Returns the files that have any of some texts."""
    found = []
    for file in folder.rglob("*"):
        with contextlib.suppress(OSError):
            content = file.read_bytes()
            if any(text.encode() in content for text in texts):
                found.append(str(file.relative_to(folder)))
    return sorted(found)
