"""The registrar, a stand-in on a third machine, is restored from a copy, and side b's machine is lost before it is up. --control only restarts it."""
from lg_lib import *


def story(trigger):
    with Pair() as pair:
        third = up_with_third(pair, users=1)
        pair.deliver("a", "u0", mail("before"))
        until_ok(pair)
        time.sleep(10)
        pair.stop("third")
        lose_machine(pair, "b")
        if trigger:
            subprocess.run(["cp", "-a", third.folder, pair.folder / "copy"], check=True)
            shutil.rmtree(third.folder)
            (pair.folder / "copy").rename(third.folder)
        third.start()
        time.sleep(5)
        boot(pair, "b")
        if not come_to_rest(pair, 40):
            raise Broken("the sides did not link")
        pair.deliver("a", "u0", mail("after"))
        uids = [uid for uid, _, _ in pair.everything("a", "u0")["INBOX"][1]]
        expect(max(uids) < 2_000_000, f"INBOX has the UIDs {uids}")


main(story)
