#!/usr/bin/env python3
"""A user logs in by bind on 1.1.0. Both sides are upgraded, and then LDAP goes away. Known users must go on.

In the control the sides restart with 1.1.0.
"""

from ac_lib import *
from harness import *
from kn_lib import *


def story(trigger):
    with Slapd() as ldap, Pair() as pair:
        ldap.add("ann", "secret")
        pair.programs = dict.fromkeys(SIDES, os.environ["TWINBOX_1_1"])
        up_with_database(pair, ldap.settings() + 'refresh = "1s"\nldap.login_by_bind = true\nldap.attributes.id = "entryUUID"\n', "ann")
        for side in SIDES:
            pair.imap(side, "ann").close()
            pair.stop(side)
            if trigger:
                del pair.programs[side]
            pair.start(side)
            pair.settle()
        time.sleep(2)
        ldap.stop()
        refuse = [side for side in SIDES if not pair.can_log_in(side, "ann")]
        expect(not refuse, f"sides {refuse} refuse an unchanged password that LDAP had accepted there")


main(story)
