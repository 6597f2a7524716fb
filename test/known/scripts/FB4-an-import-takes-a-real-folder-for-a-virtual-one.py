#!/usr/bin/env python3
"""D33: an import that exits with 0 has brought all the mail.

A real folder has the special use \\Important (none in the control). Its one message has been moved there from INBOX, where another
of the same size and second stays, as two alerts of one system are.
"""

from up_lib import *


def story(trigger):
    with Pair() as pair:
        pair.up(users=1)
        use = "special_use = \\Important" * trigger
        source = Dovecot(pair).start(users=1, inbox=f"separator = /\n  mailbox Important {{\n    auto = subscribe\n    {use}\n  }}")
        with source.imap("u0") as client:
            for subject in "invoice 1001", "invoice 1002":
                client.must('APPEND INBOX "04-Jan-2027 10:29:00 +0000"', mail(subject))
            client.must("SELECT INBOX")
            client.must("MOVE 2 Important")
        run = source.copy()
        print(run.stdout)
        has = pair.subjects("a", "u0")
        expect(run.returncode or has == {"INBOX": ["invoice 1001"], "Important": ["invoice 1002"]}, f"the import exited with 0, and the account has only {has}")


main(story)
