"""A whole Postfix on loopback, which can deliver only by LMTP. It needs root."""

import smtplib

from harness import *

MASTER = """proxymap unix - - n - - proxymap
rewrite unix - - n - - trivial-rewrite
cleanup unix n - n - 0 cleanup
qmgr unix n - n 300 1 qmgr
lmtp unix - - n - - lmtp
scache unix - - n - 1 scache
anvil unix - - n - 1 anvil
flush unix n - n 1000? 0 flush
bounce unix - - n - 0 bounce
defer unix - - n - 0 bounce
trace unix - - n - 0 bounce
error unix - - n - - error
retry unix - - n - - error
discard unix - - n - - discard
postlog unix-dgram n - n - 1 postlogd
"""


def shipped(name):
    return Path(os.environ["TWINBOX_DEPLOY"], name).read_text()


def start_mta(pair, lines):
    """Returns its port, and the path of its log."""
    home, port = pair.folder / "postfix", free_port()
    pair.folder.chmod(0o755)
    (home / "queue").mkdir(parents=True)
    settings = dict(compatibility_level="3.6", queue_directory=home / "queue", data_directory=home / "data", myhostname="mx.test", mydestination="",
                    alias_maps="", inet_protocols="ipv4", smtpd_peername_lookup="no", mynetworks="127.0.0.0/8", default_transport="discard",
                    maillog_file=home / "log", maillog_file_prefixes=home, queue_run_delay="2s", minimal_backoff_time="2s", maximal_backoff_time="4s")
    (home / "main.cf").write_text("".join(f"{key} = {value}\n" for key, value in settings.items()) + lines + "\n")
    (home / "master.cf").write_text(f"127.0.0.1:{port} inet n - n - - smtpd\n" + MASTER)
    for file in home.glob("*.cf"):
        os.utime(file, (0, time.time() - 60))  # Postfix waits for a fresh file
    subprocess.run(["postfix", "-c", home, "post-install", "create-missing"], check=True, capture_output=True)
    daemons = subprocess.run(["postconf", "-c", home, "-h", "daemon_directory"], check=True, capture_output=True, text=True).stdout.strip()
    pair.spawn("postfix", f"{daemons}/master", "-d", "-c", home)

    def answers():
        with contextlib.suppress(OSError), smtplib.SMTP("127.0.0.1", port, "client.test", timeout=5):
            return True

    if not within(20, answers):
        raise Broken("Postfix did not start")
    return port, home / "log"
