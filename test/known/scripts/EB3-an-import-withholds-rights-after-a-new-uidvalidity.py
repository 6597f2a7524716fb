"""After a first run, a user reads the one message of Team here. The source gives Team a new UIDVALIDITY, and a guest.

Team has never had other mail, so the next run must carry the right. The control leaves the UIDVALIDITY.
"""

from harness import *
from up_lib import Dovecot

ACL = "mail_plugins = $mail_plugins acl\nprotocol imap {\n  mail_plugins = $mail_plugins imap_acl\n}\nplugin {\n  acl = vfile\n  acl_user = %u\n}"


def story(trigger):
    with Pair() as pair:
        pair.up()
        source = Dovecot(pair).start(settings=ACL)
        with source.imap("u0") as old:
            old.must("APPEND INBOX", mail("first"))
            old.must("CREATE Team")
            old.must("APPEND Team", mail("team"))
        print(source.copy().stdout)
        with pair.imap("a", "u0") as client:
            client.must("SELECT Team")
            client.must(r"STORE 1 +FLAGS (\Seen)")
        if trigger:
            subprocess.run(["doveadm", "-c", source.config, "mailbox", "update", "-u", address("u0"), "--uid-validity", "1900000000", "Team"], check=True)
        with source.imap("u0") as old:
            old.must(f"SETACL Team {address('u1')} lr")
        notes = [line for line in source.copy().stdout.splitlines() if "did not" in line]
        expect(pair.subjects("a", "u1"), f"the guest has no right: {notes}")


main(story)
