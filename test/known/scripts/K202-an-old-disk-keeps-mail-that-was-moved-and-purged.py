"""A message is moved to another account's folder, and purged there. Side b is restored from a backup from before the move.

`keep_tombstones` and `retry_window` are short, to stand for an old backup. `undelete` must not bring it back. --control leaves b its disk.
"""
from dr_lib import *
from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up(users=2, settings='keep_tombstones = "5s"\nretry_window = "5s"')
        with pair.imap("a", "u1") as host:
            host.must("CREATE S")
            host.must(f"SETACL S {address('u0')} lrswite")
        with pair.imap("a", "u0") as client:
            client.must("APPEND INBOX", mail("payroll"))
            pair.settle()
            pair.must("b", "backup", pair.folder / "backups")
            client.must("SELECT INBOX")
            client.must(f"MOVE 1 Shared/{address('u1')}/S")
        pair.settle()
        for user in "u0", "u1":
            pair.must("a", "mail", "expunge", address(user), "--folder", "*", "--subject", "payroll", "--purge")
        time.sleep(30)
        pair.stop("b")
        if trigger:
            put_disk(pair, "b")
            pair.must("b", "restore", "server", pair.folder / "backups")
        boot(pair, "b")
        must_link(pair)
        if not within(20, lambda: pair.command("a", "undelete", address("u0")).returncode == 0):
            raise Broken("`undelete` fails")
        expect(shown(pair, "a") == [], f"purged mail is back: {pair.subjects('a', 'u0')}")


main(story)
