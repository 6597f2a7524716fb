"""A site is given up with `host lost`, which says that a host that comes back "hands over the mail that only it has". Later `fleet rotate-keys` runs, with no warning.
Side a's host does come back, with mail that nobody else has. It has only the old key, so it never hears that it was replaced, and hands nothing over.
Status only warns. It passes if the mail comes, or the change of keys is refused. --control keeps the key.
"""
from fh_lib import *


def story(trigger):
    with Fleet(6) as f:
        f.add_pair("p1")
        a, b, stand_in = f.parts("p1")
        f.must("host", "stop", b.name, "--for", "10m")
        b.stop()
        f.deliver(a, "p1", "u0", *ten("late"))
        a.crash()
        stand_in.crash()
        b.start()
        f.wait(30, "`host lost` failed", lambda: f.command("host", "lost", a.name, stand_in.name, "--yes").returncode == 0)
        f.await_replaced("p1", a)
        f.wait(60, "the pair is not well", lambda: f.is_well("p1"))
        if trigger and f.command("fleet", "rotate-keys", "--pause", "1s", "--patience", "30s").returncode:
            return
        a.start()
        stand_in.start()
        came = within(45, lambda: len(f.inbox(b, "p1", "u0")) == 10)
        expect(came, f"{a.name} is back, and the pair has {len(f.inbox(b, 'p1', 'u0'))} of its 10 messages")


main(story)
