"""Mail was promoted after a partition. Sessions on a have had it selected since before, and have not been told of the new UIDs.
On the linked pair, with a round trip of 40 ms, one of them moves a message to a shared folder by its old UID, as a session on b moves it
to a folder of its own by the new one. Of two rival moves only one may be made. This is tried with several gaps between the two.

In the control the sessions on a have been told, and use the new UIDs.
"""

from el_lib import *

TRIES = 10


def story(trigger):
    with Pair() as pair:
        pair.link = Laggy()
        pair.up()
        with pair.imap("a", "u1") as owner:
            owner.must(f"SETACL INBOX {address('u0')} lrswite")
        pair.settle()
        pair.part()
        pair.deliver("a", "u0", *(mail(f"m{i}") for i in range(TRIES)))
        pair.deliver("b", "u0", mail("from b"))
        rival, *movers = (pair.at_end.enter_context(pair.imap(side, "u0")) for side in "b" + "a" * TRIES)
        for session in rival, *movers:
            session.must("SELECT INBOX")
        old = {subject_of(body): uid for uid, _, body in movers[0].fetch()}
        pair.meet()
        for session in [rival] if trigger else [rival, *movers]:
            session.must("NOOP")
        new = {subject_of(body): uid for uid, _, body in rival.fetch()}
        if new["m0"] == old["m0"]:
            raise Broken("the mail was not promoted")
        pair.link.delay = 0.02
        for i, mover in enumerate(movers):
            moving = background(mover.ask, f'UID MOVE {(old if trigger else new)[f"m{i}"]} "Shared/{address("u1")}/INBOX"')
            time.sleep(0.015 * i)
            rival.ask(f"UID MOVE {new[f'm{i}']} Junk")
            moving.join()
        pair.settle()
        print(folders := pair.subjects("a", "u0"))
        found = [subject for subjects in folders.values() for subject in subjects]
        twice = [subject for subject in old if found.count(subject) != 1]
        expect(not twice, f"these are in the shared folder and in Junk: {twice}")


main(story)
