"""MV8's remainder. Apart, side b's user moves a message to a shared folder and back. Side b's disk is lost, and the new one links before the stand-in
has been read. The user expunges the message on side a. The stream brings it back.

D11: a concurrent move keeps the message, "unless it ends where it began". In the control the user expunges it just before the new disk links.
"""
from rd_lib import *


def story(trigger):
    with Pair() as pair:
        third = up(pair)
        with pair.imap("a", "u1") as host:
            host.must("CREATE S")
            host.must(f"SETACL S {address('u0')} lrswite")
        pair.deliver("a", "u0", mail("one"))
        shared = f"Shared/{address('u1')}/S"
        there_and_back = ["SELECT INBOX", f"MOVE 1 {shared}", f"SELECT {shared}", "MOVE 1 INBOX"]
        lose_b_with_a_late_stream(pair, third, there_and_back, ["SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE"], trigger)
        time.sleep(3)
        for side in SIDES:
            found = pair.subjects(side, "u0")
            expect(not found, f"status says OK, and the expunged message is back on side {side}: {found}")


main(story)
