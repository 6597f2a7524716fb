"""A router with all its ports, a real Postfix with the shipped lines, and an OpenID provider.

Postfix needs root, and a TMPDIR that its user can enter. Its lines are those in TWINBOX_DEPLOY.
"""

import http.server
import re
import smtplib

from fl_lib import *


def shipped(name):
    return Path(os.environ["TWINBOX_DEPLOY"], name).read_text()


class Router:
    def __init__(self, fleet, *flags, name="route", directory=None):
        self.fleet, self.flags, self.name, self.directory = fleet, flags, name, directory or fleet.servers_url
        self.ports = {door: free_port() for door in ("http", "socketmap", "imap", "pop3", "sieve", "sasl", "quota")}
        self.start()

    def start(self, as_name=None, wait=True):
        self.fleet.host.spawn(as_name or self.name, os.environ["TWINBOX"], "route", "--directory", self.directory, "--cache", self.fleet.host.folder / self.name,
                              *(f"--{door}=127.0.0.1:{port}" for door, port in self.ports.items()), *self.flags)
        if wait and not within(20, lambda: get(f"http://127.0.0.1:{self.ports['http']}/readyz")):
            raise Broken("the router is not ready: " + self.fleet.host.log(as_name or self.name)[-400:])

    def lookup(self, table, key):
        """Asks as Postfix does."""
        request = f"{table} {key}".encode()
        with Connection(self.ports["socketmap"]) as c:
            c.socket.sendall(b"%d:%s," % (len(request), request))
            return c.socket.recv(4096).decode().partition(":")[2][:-1]

    def login(self, name, password="secret", **options):
        with Imap(self.ports["imap"], **options) as client:
            return client.ask("AUTHENTICATE PLAIN " + base64.b64encode(f"\0{name}\0{password}".encode()).decode())

    def imap(self, user, password="secret", **options):
        client = Imap(self.ports["imap"], **options)
        if not (reply := client.login(user, password)).ok:
            client.close()
            raise Broken(f"login of {address(user)}: {reply}")
        return client


class Postfix:
    """It tries a deferred message again every second or two. It can send only by LMTP; `lines` come last in its main.cf."""

    def __init__(self, pair, lines, router=None):
        self.home, self.port = pair.folder / "postfix", free_port()
        home = self.home
        pair.folder.chmod(0o755)
        (home / "queue").mkdir(parents=True)
        own = dict(compatibility_level="3.6", queue_directory=home / "queue", data_directory=home / "data", maillog_file=home / "log", maillog_file_prefixes=home,
                   myhostname="mx.test", mydestination="", alias_maps="", inet_protocols="ipv4", smtpd_peername_lookup="no", mynetworks="127.0.0.0/8",
                   smtp_dns_support_level="disabled", local_header_rewrite_clients="", in_flow_delay="0", default_transport="discard",
                   queue_run_delay="1s", minimal_backoff_time="1s", maximal_backoff_time="1s", virtual_mailbox_domains="example.test")
        text = shipped("postfix-main.cf") + (shipped("postfix-fleet.cf").replace(":7090:", f":{router.ports['socketmap']}:") if router else "")
        text += "".join(f"{key} = {value}\n" for key, value in own.items()) + lines + "\n"
        last = {entry[1]: entry[0] for entry in re.finditer(r"^(\w+) *=.*\n(?:[ \t].*\n)*", text, re.M)}  # warnings of repeats could fill its log's socket
        (home / "main.cf").write_text("".join(last.values()))
        (home / "master.cf").write_text(
            f"127.0.0.1:{self.port} inet n - n - - smtpd\ncleanup unix n - n - 0 cleanup\nqmgr unix n - n 1 1 qmgr\nrewrite unix - - n - - trivial-rewrite\n"
            "bounce unix - - n - 0 bounce\ndefer unix - - n - 0 bounce\ntrace unix - - n - 0 bounce\nflush unix n - n - 0 flush\nproxymap unix - - n - - proxymap\n"
            "error unix - - n - - error\nretry unix - - n - - error\ndiscard unix - - n - - discard\nlmtp unix - - n - - lmtp\nsmtp unix - - n - - smtp\n"
            "anvil unix - - n - 1 anvil\nscache unix - - n - 1 scache\nshowq unix n - n - - showq\npostlog unix-dgram n - n - 1 postlogd\n")
        for file in home.glob("*.cf"):
            os.utime(file, (0, time.time() - 60))  # Postfix waits for a fresh file
        subprocess.run(["postfix", "-c", home, "post-install", "create-missing"], check=True, capture_output=True)
        daemons = subprocess.run(["postconf", "-c", home, "-h", "daemon_directory"], check=True, capture_output=True, text=True).stdout.strip()
        pair.spawn("postfix", f"{daemons}/master", "-d", "-c", home)

        def answers():
            with contextlib.suppress(OSError), smtplib.SMTP("127.0.0.1", self.port, "client.test", timeout=5):
                return True

        if not within(20, answers):
            raise Broken("Postfix did not start: " + self.log()[-400:])

    def submit(self, recipients, message, sender="sender@example.org"):
        """Returns the recipients that were refused."""
        with smtplib.SMTP("127.0.0.1", self.port, "client.test", timeout=30) as client:
            try:
                return client.sendmail(sender, recipients, message, ["SMTPUTF8"] if not "".join(recipients).isascii() else [])
            except smtplib.SMTPRecipientsRefused as refusal:
                return refusal.recipients

    def log(self):
        path = self.home / "log"
        return path.read_text(errors="replace") if path.exists() else ""

    def fates(self, recipient):
        """What the log says of each try for a recipient, such as `sent (250 ...)`."""
        return re.findall(rf" to=<{re.escape(recipient)}>.* status=(.*)", self.log())


class Provider:
    """An OpenID Connect provider on loopback. It needs Python's `cryptography`."""

    def __init__(self, pair):
        from cryptography.hazmat.primitives.asymmetric import rsa

        self.key, port = rsa.generate_private_key(65537, 2048), free_port()
        self.issuer, numbers = f"http://127.0.0.1:{port}", self.key.public_key().public_numbers()
        self.setting = f'oauth.issuer = "{self.issuer}"\noauth.audiences = ["imap"]\n'
        pages = {"/keys": {"keys": [{"kty": "RSA", "kid": "k", "use": "sig", "alg": "RS256", "n": self.code(numbers.n.to_bytes(256, "big")), "e": "AQAB"}]},
                 "/.well-known/openid-configuration": {"issuer": self.issuer, "jwks_uri": self.issuer + "/keys", "id_token_signing_alg_values_supported": ["RS256"]}}

        class Handler(http.server.BaseHTTPRequestHandler):
            def log_message(self, *_):
                pass

            def do_GET(self):
                self.send_response(200)
                self.send_header("Content-Type", "application/json")
                self.end_headers()
                self.wfile.write(json.dumps(pages.get(self.path)).encode())

        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        background(server.serve_forever)
        pair.at_end.callback(server.shutdown)

    @staticmethod
    def code(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=").decode()

    def token(self, owner):
        from cryptography.hazmat.primitives import hashes
        from cryptography.hazmat.primitives.asymmetric import padding

        claims = {"iss": self.issuer, "aud": "imap", "sub": owner, "email": owner, "scope": "mail", "iat": int(time.time()), "exp": int(time.time()) + 600}
        text = ".".join(self.code(json.dumps(part).encode()) for part in ({"alg": "RS256", "kid": "k", "typ": "at+jwt"}, claims))
        return text + "." + self.code(self.key.sign(text.encode(), padding.PKCS1v15(), hashes.SHA256()))


def token_login(port, token, name="", **options):
    """OAUTHBEARER, in which the name may be left out (RFC 7628). Returns the last line."""
    response = f"n,{'a=' + name if name else ''},\1auth=Bearer {token}\1\1"
    with Imap(port, **options) as client:
        client.send("AUTHENTICATE OAUTHBEARER " + base64.b64encode(response.encode()).decode())
        while not (line := client.line()).startswith(b"t "):
            if line.startswith(b"+"):
                client.socket.sendall(b"AQ==\r\n")
        return line[2:].decode().rstrip()
