#!/usr/bin/env python3
"""An account moves to another pair. A few seconds later the router is replaced, as fleet.md says, with etcd up and 20 ms away each way.
The new router takes clients at once, by a copy that is up to a minute old, so it sends that account's logins to the old pair, where they fail.

--control moves no account.
"""

from fd_lib import *


def story(trigger):
    subprocess.run(["sysctl", "-qw", "net.ipv4.tcp_migrate_req=1"], check=True)
    with Fleet() as fleet:
        p1, p2 = (fleet.add_pair(name, 'imap.proxy_from = ["127.0.0.1"]') for name in ("p1", "p2"))
        fleet.must("account", "import", "-", stdin=f"{address('ann')}:{{PLAIN}}secret::::::pair=p1\n")
        router = Router(fleet, "--drain", "3s")
        time.sleep(1)
        if trigger:
            fleet.move("ann", p2)
        fleet.way.delay = 0.02
        time.sleep(3)
        replies, done = [], threading.Event()

        def log_in():
            while not done.wait(0.02):
                replies.append(str(router.login(address("ann"))))

        clients = [background(log_in) for _ in range(4)]
        time.sleep(2)
        if failed := [reply for reply in replies if not reply.startswith("OK")]:
            raise Broken(f"before the restart: {failed[0]}")
        router.start("next")
        time.sleep(3)
        fleet.host.stop("route")
        done.set()
        for client in clients:
            client.join()
        failed = [reply for reply in replies if not reply.startswith("OK")]
        expect(not failed, f"{len(failed)} of {len(replies)} logins failed as the router was replaced: {failed[:1]}")


main(story)
