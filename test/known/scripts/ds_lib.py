"""What the DS scripts share."""

import http.client

from harness import *
from st_lib import Disk, own_mounts, shell, status  # noqa: F401


def start_both(pair):
    for side in SIDES:
        pair.start(side)
    pair.settle()


def configure(pair, side, line):
    with open(pair.config(side), "a") as config:
        config.write(line + "\n")


def data_on_disk(pair, side, megabytes=600):
    disk = Disk(pair, pair.folder / side / "disk", megabytes)
    pair.data(side).rmdir()
    (disk.path / "data").mkdir()
    pair.data(side).symlink_to(disk.path / "data")
    return disk


def keep_full(pair, disk):
    def fill():
        while not done.wait(0.001):
            disk.fill()

    done = threading.Event()
    pair.at_end.callback(background(fill).join)
    pair.at_end.callback(done.set)


def expunge(pair, side, user, which="1:*", folder="INBOX"):
    with pair.imap(side, user) as client:
        for command in f"SELECT {folder}", rf"STORE {which} +FLAGS.SILENT (\Deleted)", "EXPUNGE":
            if not (reply := client.ask(command)).ok:
                break
        return reply


def comes_up(pair, side, seconds=30):
    within(seconds, lambda: pair.listening(side) or not pair.running(side))
    return pair.listening(side)


def empty_disk(pair, side):
    pair.stop(side)
    shutil.rmtree(pair.data(side))
    pair.data(side).mkdir()


def purge(pair, side, user, subject):
    pair.must(side, "mail", "expunge", address(user), "--folder", "*", "--subject", subject, "--purge")


def undeleted(pair, side, user):
    """Returns the subjects in INBOX after `undelete`."""
    pair.must(side, "undelete", address(user))
    return pair.subjects(side, user).get("INBOX", [])


def restore(pair, side):
    empty_disk(pair, side)
    pair.must(side, "restore", "server", pair.folder / "backups")
    pair.start(side)
    time.sleep(3)
    pair.settle()


def readyz(pair, side):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", pair.ports[side]["admin"], timeout=5)) as admin:
        admin.request("GET", "/readyz")
        return admin.getresponse().status
