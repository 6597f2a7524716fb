"""Apart, a user takes a redirect out on side a. Mail that comes to side b afterwards must not go there. --control keeps the link."""
from lm_lib import *


def story(trigger):
    with Pair() as pair:
        relay = Relay(pair)
        pair.up(users=1, settings=relay.setting)
        activate(pair, "u0", 'redirect "former@example.org";')
        pair.settle()
        if trigger:
            pair.part()
        activate(pair, "u0", "keep;")
        (reply,) = send(pair, "b", ["u0"], mail("private"))
        within(5, lambda: relay.taken)
        pair.meet()
        time.sleep(2)
        expect(not relay.taken, f"the reply was {reply[:3]}, the former address got {relay.subjects()}, and the account has {pair.subjects('a', 'u0')}")


main(story)
