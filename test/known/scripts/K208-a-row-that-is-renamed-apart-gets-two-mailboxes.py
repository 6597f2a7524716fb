"""The sides are apart. Side a lists a new LDAP entry and takes mail for it. The entry is renamed, and only then does side b list it, and take mail.
Once they have met, and the operator has run `account rename`, its user must find all of that mail on either side. In the control it keeps its name.
"""

from harness import *
from ac_lib import *
from kn_lib import *


def story(trigger: bool) -> None:
    with Slapd() as ldap, Pair() as pair, contextlib.closing(Link()) as way:
        ldap.add("bob", "secret")
        settings = ldap.settings() + 'refresh = "1s"\nldap.login_by_bind = true\nldap.attributes.id = "entryUUID"\n'
        pair.prepare(users=1, settings='database = "database.toml"')
        write_both(pair, "database.toml", settings)
        (pair.folder / "b/database.toml").write_text(settings.replace(str(ldap.port), str(way.forward(ldap.port))))
        start_both(pair)
        wait_for_name(pair, "bob")
        name = "anna" if trigger else "ann"

        def deliver(side: str, user: str) -> None:
            wait_for(15, "the new entry", lambda: rcpt(pair, side, user).startswith("250"))
            pair.deliver(side, user, mail("on " + side))

        def shown_on(side: str) -> dict[str, list[str]] | None:
            with contextlib.suppress(Broken):
                return pair.subjects(side, name)
            return None

        way.cut(), pair.part()
        ldap.add("ann", "secret")
        deliver("a", "ann")
        ldap.modify("ann", f"replace: mail\nmail: {address(name)}")
        way.heal()
        deliver("b", name)
        pair.link.heal()
        time.sleep(8)
        if trigger:
            shown(pair.command("a", "account", "rename", address("ann"), address(name)))
        whole = within(15, lambda: all(shown_on(side) == {"INBOX": ["on a", "on b"]} for side in SIDES))
        print(pair.command("a", "status").stdout.split("\n\n")[0])
        expect(whole, f"side a shows {shown_on('a')}, and side b {shown_on('b')}")


main(story)
