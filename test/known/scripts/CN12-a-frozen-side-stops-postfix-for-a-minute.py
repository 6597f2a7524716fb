#!/usr/bin/env python3
"""Postfix checks passwords through HAProxy's socket, as "While a side is down" in docs/postfix.md says. It needs Postfix, HAProxy, TWINBOX_DEPLOY and root.

Side a freezes. A sender who connects in that second must get in by side b. In the control the sender comes 20 s later.
"""

from ac_lib import serve_postfix, start_both
from cn_lib import *


def log_in(port):
    try:
        with contextlib.closing(smtplib.SMTP("127.0.0.1", port, "client.test", timeout=45)) as client:
            return client.login(address("u0"), "secret")[0]
    except OSError as error:
        return repr(error)


def story(trigger):
    with Pair() as pair:
        pair.prepare(), serve_postfix(pair), start_both(pair)
        text = shipped("haproxy.cfg")
        text = (text[:text.index("listen imaps")] + text[text.index("listen sasl"):]).replace("127.0.0.1:12345", f"{pair.folder}/auth mode 666")
        for side in SIDES:
            text = text.replace(f"mail-{side}.example.org:12345", f"127.0.0.1:{pair.ports[side]['sasl']}")
        (pair.folder / "haproxy.cfg").write_text(text)
        pair.spawn("haproxy", "haproxy", "-db", "-n", "500", "-f", pair.folder / "haproxy.cfg")
        time.sleep(2)
        port, log = start_mta(pair, f"smtpd_sasl_auth_enable = yes\nsmtpd_sasl_type = dovecot\nsmtpd_sasl_path = {pair.folder}/auth\n"
                              + "\n".join(line for line in shipped("postfix-submission.cf").splitlines() if not line.startswith("smtpd_")))
        # Other clients are connected, so each new one needs a new smtpd.
        for _ in range(2):
            pair.at_end.callback(smtplib.SMTP("127.0.0.1", port, "client.test").close)
        pair.signal("a", signal.SIGSTOP)
        if not trigger:
            time.sleep(20)
        began = time.monotonic()
        code, took = log_in(port), time.monotonic() - began
        print(*[line for line in log.read_text().splitlines() if "fatal" in line or "throttling" in line], sep="\n")
        expect(code == 235, f"with side a frozen, a sender gets {code} after {took:.0f} s")


main(story)
