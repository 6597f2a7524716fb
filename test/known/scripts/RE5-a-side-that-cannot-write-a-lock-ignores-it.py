#!/usr/bin/env python3
"""A linked side that has heard of a lock or a new password must not let the old one in, even if it can't write its account file.

Side b's account file is on a small disk of its own, which fills up. In the control that disk has room. It needs a mount namespace.
"""

from harness import *
from ac_lib import *


def story(trigger):
    with Pair() as pair:
        pair.prepare()
        serve_postfix(pair)
        disk = pair.folder / "b" / "system"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", disk], check=True)
        pair.at_end.callback(subprocess.run, ["umount", disk])
        shutil.move(pair.folder / "b" / "passwd", disk)
        pair.config("b").write_text(pair.config("b").read_text().replace('"passwd"', '"system/passwd"'))
        start_both(pair)
        if trigger:
            with contextlib.suppress(OSError):
                (disk / "a log").write_bytes(bytes(2 << 20))

        for words in ("lock", address("u0")), ("passwd", address("u1")), ("remove", address("u2")):
            done = pair.command("a", "account", *words, stdin="a new password\n")
            print(done.returncode, done.stdout)
        time.sleep(5)
        print(pair.command("b", "status").stdout[:500])
        wrong = []
        for user, what in ("u0", "a locked user"), ("u1", "an old password"), ("u2", "a removed user"):
            if pair.can_log_in("b", user):
                wrong.append(f"{what} logs in")
            if smtp_auth(pair, "b", address(user), "secret") == "OK":
                wrong.append(f"{what} may send")
        expect(not wrong, "; ".join(wrong))


main(story)
