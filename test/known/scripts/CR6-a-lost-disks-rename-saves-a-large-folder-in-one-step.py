"""Both sides have the manual's 512 MiB. While they are apart, side a renames a folder of 150,000 messages, and its disk dies.
A user deletes that folder on side b, and a gets a new disk. Side b reads of the RENAME from the stand-in, and saves all that mail in one step.

D104: a rebuild doesn't get the sound side killed. The script only measures, so it needs no cgroup. The control leaves the RENAME out.
"""

from lx_lib import *

LIMIT, MESSAGES = 512, 150_000


def story(trigger: bool) -> None:
    os.environ["TWINBOX_MEMORY"] = str(LIMIT << 20)
    with Pair() as pair:
        pair.up()
        peak = Peak(pair)
        with pair.imap("a", "u0", timeout=400) as client:
            client.must("CREATE F")
            fill(client, "F", MESSAGES)
        pair.settle(200)
        pair.part()
        if trigger:
            with pair.imap("a", "u0") as client:
                client.must("RENAME F G")
        lose_disk(pair, "a")
        with pair.imap("b", "u0", timeout=400) as client:
            client.must("DELETE F")
        peak.take()
        boot(pair, "a")
        pair.link.heal()
        if not within(200, lambda: peak.most["b"] > LIMIT or pair.caught_up()):
            raise Broken("the rebuild did not end")
        expect(peak.most["b"] <= LIMIT, f"the survivor took {peak.most['b']} MiB of anonymous memory, with a limit of {LIMIT}")


main(story)
