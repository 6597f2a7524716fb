"""A site is away, with one side and the stand-in. The other side has its new mail "on two disks of one host", as lose-a-site.md says.
Its data disk dies. The site returns, and the healer replaces that side. The mail is whole in the folder beside the witness, and nothing ever reads that,
not after a new disk either. Status only warns, and the `side discard` that `host list` names deletes the folder.
It passes if the mail comes. --control leaves the stand-in's host running.
"""
from fh_lib import *


def story(trigger):
    with Fleet() as f:
        f.add_pair("p1")
        a, b, stand_in = f.parts("p1")
        stays, goes = (b, a) if a.site == stand_in.site else (a, b)
        away = [goes, stand_in] if trigger else [goes]
        f.must("host", "stop", goes.name, "--for", "10m")
        for host in away:
            host.crash()
        time.sleep(4)
        f.deliver(stays, "p1", "u0", *ten("late"))
        say(*[line for line in f.status("p1").stdout.splitlines() if "second copy" in line])
        f.lose_disk(stays, "p1")
        for host in away:
            host.start()
        f.await_replaced("p1", stays)
        f.new_disk(stays)
        came = within(30, lambda: len(f.inbox(goes, "p1", "u0")) == 10)
        expect(came, f"{10 - len(f.inbox(goes, 'p1', 'u0'))} of 10 acknowledged messages are missing; status says {f.problems('p1') or 'OK'}")


main(story)
