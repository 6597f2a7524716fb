"""On a linked pair with a round trip of 40 ms, a client moves a message from INBOX to a shared folder, as another renames INBOX
on the other side, which moves its mail. Of two rival moves only one may be made. This is tried with several gaps between the two.

In the control the second client makes the folder, and uses MOVE.
"""

from el_lib import *

SHARED = f"Shared/{address('u1')}/INBOX"


def story(trigger):
    with Pair() as pair:
        pair.link = Laggy()
        pair.up()
        with pair.imap("a", "u1") as owner:
            owner.must(f"SETACL INBOX {address('u0')} lrswite")
        pair.link.delay = 0.02
        sent = [f"m{i}" for i in range(12)]
        for i, (one, other) in enumerate(["ab", "ba"] * 6):
            pair.deliver("a", "u0", mail(sent[i]))
            with pair.imap(one, "u0") as mover, pair.imap(other, "u0") as rival:
                if not trigger:
                    rival.must(f"CREATE Old{i}")
                mover.must("SELECT INBOX")
                rival.must("SELECT INBOX")
                moving = background(mover.ask, f'MOVE 1 "{SHARED}"')
                time.sleep(0.01 * i)
                rival.ask(f"RENAME INBOX Old{i}" if trigger else f"MOVE 1 Old{i}")
                moving.join()
        pair.settle()
        found = [subject for subjects in pair.subjects("a", "u0").values() for subject in subjects]
        twice = [subject for subject in sent if found.count(subject) != 1]
        expect(not twice, f"these are in the shared folder and in the renamed one: {twice}")


main(story)
