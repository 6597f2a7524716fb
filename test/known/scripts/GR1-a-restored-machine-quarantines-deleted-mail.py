"""A machine goes back to an image from an outage. Mail of that outage has been deleted since, and its peer no longer keeps it.

Status must end OK with no operator. --control keeps deleted mail.
"""

from dr_lib import *
from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up(settings='keep_deleted = "0s"' * trigger)
        append(pair, "a", "kept", "u0")
        pair.settle()
        pair.part()
        append(pair, "a", "draft", "u0")
        old = image(pair, "a")
        pair.meet()
        expunge(pair, "a", "draft", "u0")
        pair.settle()
        time.sleep(1)
        pair.stop("a")
        put_machine(pair, "a", old)
        boot(pair, "a")
        assert come_to_rest(pair, 30)
        expect(pair.all_well(), pair.command("b", "status").stdout.splitlines()[0])


main(story)
