"""An account is ann@bücher.test, and most senders write ann@xn--bcher-kva.test. While etcd is away, known users' mail must go on, in either form.

D34, D28. The control writes the address as the account has it.
"""

from fd_lib import *

OWN, OTHER = "ann@bücher.test", "ann@xn--bcher-kva.test"


def story(trigger):
    with Fleet() as fleet:
        p1 = fleet.add_pair("p1")
        fleet.must("account", "add", OWN, "--pair", "p1", stdin="secret\n")
        router = Router(fleet)
        if not within(10, lambda: router.login(OWN).ok):
            raise Broken("Ann can't log in")
        postfix = Postfix(fleet.host, "virtual_mailbox_domains = bücher.test, xn--bcher-kva.test\n"
                          f"virtual_transport = lmtp:inet:127.0.0.1:{p1.ports['a']['lmtp']}, 127.0.0.1:{p1.ports['b']['lmtp']}", router)
        to = OTHER if trigger else OWN

        def sent():
            return sum(fate.startswith("sent") for fate in postfix.fates(to))

        if postfix.submit([to], mail("before")) or not within(10, lambda: sent() == 1):
            raise Broken("the address gets no mail with etcd there")
        fleet.way.cut()
        time.sleep(3)
        refused = postfix.submit([to], mail("during"))
        with p1.lmtp("a") as client:
            client.ask("MAIL FROM:<sender@example.org> SMTPUTF8")
            direct = client.ask(f"RCPT TO:<{to}>")
        expect(not refused and within(10, lambda: sent() == 2), f"with etcd away Postfix answers {[code for code, _ in refused.values()]}, and the account's own side {direct!r}")


main(story)
