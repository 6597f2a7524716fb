#!/usr/bin/env python3
"""A pair on hosts is cut in two, and clients read new mail on both sides. Side b's data disk goes back to a snapshot from that outage.
Its witness survives, and the directory is its registrar, so the gap in UIDs should be 65,536. It is 17 million.

--control empties that disk instead.
"""

from fh_lib import *

USERS = [f"u{i}" for i in range(4)]


def uid_next(fleet, host, user):
    with fleet.imap(host, "p1", user) as client:
        return int(re.search(r"UIDNEXT (\d+)", " ".join(line for line, _ in client.must("EXAMINE INBOX").data))[1])


def story(trigger):
    with Fleet(4, settings="") as fleet:
        fleet.add_pair("p1", USERS)
        a, b, _ = fleet.parts("p1")

        def get_mail(word, *hosts):
            for user in USERS:
                for host in hosts:
                    fleet.deliver(host, "p1", user, mail(f"{word} on {host.name}"))
                    fleet.inbox(host, "p1", user)

        get_mail("before", a)
        time.sleep(2)
        said = re.findall(r'"uid_gap": *(\d+)', fleet.on(a, "p1", "status", "--json").stdout)
        fleet.cut(a, b)
        time.sleep(3)
        get_mail("apart", a, b)
        data, snapshot, pid = b.volumes[0] / "p1", b.folder / "snapshot", int((b.state / "sides/p1/pid").read_text())
        os.kill(pid, signal.SIGSTOP)
        sh("cp", "-a", data, snapshot)
        os.kill(pid, signal.SIGCONT)
        get_mail("later", b)
        before = {user: max(uid_next(fleet, host, user) for host in (a, b)) for user in USERS}
        time.sleep(1)
        b.crash()
        time.sleep(0.5)
        sh("find", data, "-mindepth", "1", "-delete")
        if trigger:
            sh("cp", "-a", f"{snapshot}/.", data)
        b.start()
        fleet.mend(a, b)
        time.sleep(3)
        fleet.wait(60, "the pair did not become safe", lambda: fleet.state("p1") == "safe" and all(len(fleet.inbox(a, "p1", user)) == 4 for user in USERS))
        gaps = {user: uid_next(fleet, a, user) - before[user] for user in USERS}
        expect(max(gaps.values()) < 70_000, f"status had promised a gap of {said}, and the gaps are {gaps}")


main(story)
