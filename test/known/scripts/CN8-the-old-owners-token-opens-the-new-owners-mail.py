#!/usr/bin/env python3
"""In a fleet, an account is removed and its name is given to somebody else, who is a member of a shared mailbox on another pair.

A token that the old owner got before must not open that mailbox. In the control it is on the member's own pair.
"""

from da_lib import *


def story(trigger):
    with Fleet() as fleet:
        provider = Provider(fleet.host)
        own, other = (fleet.add_pair(name, provider.settings) for name in ("p1", "p2"))
        home = other if trigger else own
        fleet.add_account("u0", own)
        if read_by_token(own, "a", "u0", old := provider.token("leaver", "u0")) is False:
            raise Broken("the token opens nothing")
        time.sleep(3)
        fleet.must("account", "remove", address("u0"))
        time.sleep(1)
        fleet.add_account("u0", own)
        fleet.must("account", "add", address("team"), "--pair", home.name, "--members", address("u0"))
        time.sleep(2)
        home.deliver("a", "team", mail("for the new owner's team"))
        time.sleep(2)
        if not within(15, lambda: read_by_token(home, "a", "team", provider.token("newcomer", "u0"))):
            raise Broken("the new owner's token doesn't open the shared mailbox")
        seen = [read_by_token(home, side, "team", old) for side in SIDES]
        expect(not any(seen), f"the old owner's token reads {seen}")


main(story)
