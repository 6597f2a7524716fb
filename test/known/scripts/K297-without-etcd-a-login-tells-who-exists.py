"""While etcd is away, a stranger gives a wrong password for a name that exists, and for one that doesn't. The answers must be the same.

D97. In the control etcd is there.
"""

from fd_lib import *


def story(trigger: bool) -> None:
    with Fleet() as fleet:
        fleet.add_account("ann", fleet.add_pair("p1"))
        router = Router(fleet)
        if not within(10, lambda: router.login(address("ann")).ok):
            raise Broken("Ann can't log in")
        if trigger:
            fleet.host.kill("etcd")
        time.sleep(3)
        answers = {user: str(router.login(address(user), "wrong")) for user in ("ann", "nobody")}
        expect(answers["ann"] == answers["nobody"], f"the answers tell who exists: {answers}")


main(story)
