#!/usr/bin/env python3
"""`login_by_bind`, and an OpenLDAP that counts wrong passwords. Ann's password is older than that policy, so it has no pwdChangedTime.

A stranger gives one wrong password, and then Ann logs in once more. Her other sessions must go on. --control makes no guess.
"""

from harness import *
from ac_lib import *
from kn_lib import *

POLICY = f"cn=policy,{Slapd.BASE}"


def story(trigger):
    with Slapd() as ldap, Pair() as pair:
        ldap.add("ann", "secret")
        ldap.stop()
        ldap.more = f'overlay ppolicy\nppolicy_default "{POLICY}"'
        ldap.write_config(), ldap.start()
        ldap.ldif(f"dn: {POLICY}\nchangetype: add\nobjectClass: device\nobjectClass: pwdPolicy\ncn: policy\npwdAttribute: userPassword\n"
                  "pwdLockout: TRUE\npwdMaxFailure: 5\npwdLockoutDuration: 600\n")
        up_with_database(pair, ldap.settings() + 'refresh = "1s"\nldap.login_by_bind = true\nldap.attributes.id = "entryUUID"\n', "ann")
        with pair.imap("a", "ann") as session:
            time.sleep(2)
            if trigger:
                pair.can_log_in("a", "ann", "guess", source="127.0.0.9")
            time.sleep(3)
            expect(session.ask("NOOP").ok, "one guess ended her session")
            pair.imap("b", "ann").close()
            expect(not within(8, lambda: not session.ask("NOOP").ok), "after one guess, her next login with the right password ended her session")


main(story)
