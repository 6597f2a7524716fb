"""A host is destroyed, with a grace of 20 s. etcd has changed its leader every 8 s since the host joined, and goes on so.
Each new leader gives every lease its whole life again. So the host stays "away", its pair stays on one copy, and nothing pages.
The control keeps one leader.
"""

import threading

from xs_lib import *

GRACE = 20


def story(trigger):
    with Hosts() as fleet:
        fleet.up(settings=f'grace = "{GRACE}s"')
        ended = threading.Event()
        elections = threading.Thread(target=elect, args=(fleet, ended))
        if trigger:
            elections.start()
        try:
            _, dead = fleet.add_pair("p1")
            fleet.switch_off(dead)
            expect(within(96, lambda: noticed(fleet, dead)), f"96 s after {dead} died, with a grace of {GRACE} s, its side is not replaced, and nothing pages")
        finally:
            ended.set()
            if trigger:
                elections.join()


def elect(fleet, ended):
    statuses = [json.loads(fleet.etcdctl("endpoint", "status", "-w", "json", urls=[url]).stdout) for url in fleet.urls]
    members = [format(status[0]["Status"]["header"]["member_id"], "x") for status in statuses]
    while not ended.is_set():
        fleet.etcdctl("move-leader", members[(fleet.leader() + 1) % 3])
        ended.wait(8)


def noticed(fleet, dead):
    hosts = json.loads(fleet.etcdctl("get", "--print-value-only", "/twinbox/1/order/p1").stdout)["hosts"]
    return dead not in hosts or any(value and name.startswith("twinbox_fleet_page") for name, value in fleet.metrics().items())


main(story)
