"""A host is destroyed, with a grace of 20 s. etcd changes its leader every 12 s. Each new leader gives every lease its whole life again,
and the grace is a lease. So the host stays "away", its pair stays on one copy, and nothing pages or even warns. The control keeps one leader.
With the default grace, that takes one election in each 15 minutes.
"""

from xs_lib import *

GRACE = 20


def story(trigger):
    with Hosts() as fleet:
        fleet.up(settings=f'grace = "{GRACE}s"')
        _, dead = fleet.add_pair("p1")
        ids = [format(json.loads(fleet.etcdctl("endpoint", "status", "-w", "json", urls=[url]).stdout)[0]["Status"]["header"]["member_id"], "x") for url in fleet.urls]
        fleet.switch_off(dead)
        for _ in range(8):
            if trigger and fleet.etcdctl("move-leader", ids[(fleet.leader() + 1) % 3]).returncode:
                raise Broken("the leader did not change")
            time.sleep(12)
            metrics = {name: value for name, value in fleet.metrics().items() if value}
            if replaced(fleet, dead) or any(name.startswith("twinbox_fleet_page") for name in metrics):
                return
        print(fleet.must("host", "list"), fleet.must("fleet", "plan"), metrics, sep="")
        expect(False, f"96 s after {dead} died, with a grace of {GRACE} s, its side is not replaced, and nothing pages")


def replaced(fleet, dead):
    return dead not in json.loads(fleet.etcdctl("get", "--print-value-only", "/twinbox/1/order/p1").stdout)["hosts"]


main(story)
