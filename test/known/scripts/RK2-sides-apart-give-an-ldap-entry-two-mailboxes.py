#!/usr/bin/env python3
"""The sides are apart. Each first sees a new LDAP entry with its two addresses in another order, and takes mail for it.
Once they have met, its user must find all of that mail on either side. In the control the order stays.
"""

from harness import *
from ac_lib import *
from kn_lib import *


def story(trigger):
    with Slapd() as ldap, Pair() as pair, contextlib.closing(Link()) as way:
        ldap.add("bob", "secret")
        settings = ldap.settings() + 'refresh = "1s"\nldap.login_by_bind = true\nldap.attributes.id = "entryUUID"\n'
        pair.prepare(users=1, settings='database = "database.toml"')
        write_both(pair, "database.toml", settings)
        (pair.folder / "b/database.toml").write_text(settings.replace(str(ldap.port), str(way.forward(ldap.port))))
        start_both(pair)
        wait_for_name(pair, "bob")

        def deliver(side):
            wait_for(15, "the new entry", lambda: rcpt(pair, side, "ann").startswith("250"))
            pair.deliver(side, "ann", mail("on " + side))

        def shown_on(side):
            found = []
            for name in "ann", "info":
                with contextlib.suppress(Broken):
                    found.append(pair.subjects(side, name))
            return found

        way.cut(), pair.part()
        ldap.add("ann", "secret", "ann", "info")
        deliver("a")
        if trigger:
            ldap.modify("ann", f"replace: mail\nmail: {address('info')}\nmail: {address('ann')}")
        way.heal()
        deliver("b")
        pair.link.heal()
        whole = within(15, lambda: all({"INBOX": ["on a", "on b"]} in shown_on(side) for side in SIDES))
        print(pair.command("a", "status").stdout.split("\n\n")[0])
        expect(whole, f"side a shows {shown_on('a')}, and side b {shown_on('b')}")


main(story)
