"""A user clears private mail out of a folder. The sides part, and the user shares that folder on side b.
`undelete --alone` and `restore account --alone` on side a must not give that mail to the guest. --control shares it before they part.
"""
from bk_lib import *

USERS = ("u0", "u1"), ("u2", "u3")


def story(trigger):
    with Pair() as pair:
        pair.up()
        for owner, _ in USERS:
            with pair.imap("a", owner) as client:
                client.must("CREATE Work")
                client.must("APPEND Work", mail("private"))
        pair.must("a", "backup", pair.folder / "backups")
        for owner, _ in USERS:
            expunge(pair, "a", owner, "private", "Work")
        time.sleep(1)
        if trigger:
            pair.part()
        for owner, guest in USERS:
            with pair.imap("b", owner) as client:
                client.must(f"SETACL Work {address(guest)} lr")
        pair.part()
        pair.must("a", "undelete", "--alone", address("u0"), "--deleted-since", "2h")
        pair.must("a", "restore", "account", "--alone", pair.folder / "backups", address("u2"))
        pair.meet()
        read = {"undelete": pair.subjects("b", "u1"), "restore account": pair.subjects("b", "u3")}
        expect(not any(read.values()), f"guests read mail that was deleted before they had any right: {read}")


main(story)
