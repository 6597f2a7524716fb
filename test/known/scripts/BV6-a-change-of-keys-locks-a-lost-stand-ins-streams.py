"""Side b is stopped, and side a lodges its mail with the stand-in. Both their hosts are given up, the pair is healed, and its key is changed.
The stand-in's host comes back with the only copy of the mail. It passes if the mail comes. --control keeps the key.
"""
from fh_lib import *


def story(trigger: bool) -> None:
    with Fleet(6) as f:
        f.add_pair("p1")
        a, b, stand_in = f.parts("p1")
        f.must("host", "stop", b.name, "--for", "10m")
        b.stop()
        f.deliver(a, "p1", "u0", *ten("late"))
        a.crash()
        stand_in.crash()
        b.start()
        f.wait(40, "`host lost` failed", lambda: f.command("host", "lost", a.name, stand_in.name, "--yes").returncode == 0)
        f.await_replaced("p1", a)
        f.wait(60, "the pair is not well", lambda: f.is_well("p1"))
        if trigger:
            f.must("fleet", "rotate-keys", "--pause", "1s", "--patience", "30s")
        stand_in.start()
        came = within(30, lambda: len(f.inbox(b, "p1", "u0")) == 10)
        expect(came, f"the mail is missing, and status says {f.problems('p1') or 'OK'}")


main(story)
