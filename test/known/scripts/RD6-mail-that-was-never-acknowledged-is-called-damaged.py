"""In a catch-up, a client saves a message on side a. Its record crosses at once, while its body is still on its way to the stand-in.
Side a's disk is lost before the answer. Nothing that was acknowledged is lost, but status stays critical, and says to restore a backup.
In the control the disk is lost just after the answer.
"""

from lg_lib import *


def story(trigger: bool) -> None:
    with Pair() as pair:
        third = up_with_third(pair)
        pair.stop("b")
        pair.deliver("a", "u0", *(mail(f"m{i}", 200_000) for i in range(20)))
        pair.link.narrow(1)
        boot(pair, "b")
        time.sleep(2)
        third.link.narrow(20)
        with pair.imap("a", "u0") as client:
            if trigger:
                client.send("APPEND INBOX", mail("draft", 400_000))
                time.sleep(0.08)
            else:
                client.must("APPEND INBOX", mail("draft", 400_000))
            pair.kill("a")
            third.link.cut()
            with contextlib.suppress(OSError):
                if trigger and client.line():
                    raise Broken("the APPEND was answered")
        lose_disk(pair, "a")
        third.link.narrow(None)
        third.link.heal()
        pair.link.narrow(None)
        boot(pair, "a")
        well = within(30, pair.all_well)
        if len([subject for subject in pair.subjects("b", "u0")["INBOX"] if subject != "draft"]) != 20:
            raise Broken("acknowledged mail is missing")
        expect(well, f"all acknowledged mail is there, and status says {problems(pair, 'a')[:1]}")


main(story)
