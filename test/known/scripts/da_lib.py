"""A provider of tokens on loopback, and the replacement of a machine."""

import base64
import http.server
import json

from fl_lib import *


def encode(data):
    return base64.urlsafe_b64encode(data if isinstance(data, bytes) else json.dumps(data).encode()).rstrip(b"=").decode()


class Provider:
    def __init__(self, pair):
        self.folder = pair.folder
        self.openssl("genpkey", "-algorithm", "ed25519", "-out", "provider.key")
        key = {"kty": "OKP", "crv": "Ed25519", "x": encode(self.openssl("pkey", "-in", "provider.key", "-pubout", "-outform", "DER")[-32:])}
        issuer = self.issuer = f"http://127.0.0.1:{(port := free_port())}"

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.send_response_only(200)
                self.end_headers()
                self.wfile.write(json.dumps({"issuer": issuer, "jwks_uri": issuer + "/keys", "keys": [key]}).encode())

        background(pair.at_end.enter_context(http.server.HTTPServer(("127.0.0.1", port), Handler)).serve_forever)
        self.settings = f'oauth.issuer = "{issuer}"\noauth.audiences = ["imap"]\n'

    def openssl(self, *words):
        return subprocess.run(["openssl", *words], cwd=self.folder, capture_output=True, check=True).stdout

    def token(self, person, user, dated=True):
        now = int(time.time())
        claims = dict(iss=self.issuer, aud="imap", scope="mail", sub=person, email=address(user), nbf=now, exp=now + 3600, **({"iat": now} if dated else {}))
        (self.folder / "token").write_text(token := encode({"alg": "EdDSA"}) + "." + encode(claims))
        return token + "." + encode(self.openssl("pkeyutl", "-sign", "-rawin", "-inkey", "provider.key", "-in", "token"))


def read_by_token(pair, side, user, token):
    """Returns the subjects in INBOX, or False."""
    with Imap(pair.ports[side]["imap"], timeout=4) as client:
        reply = client.ask("AUTHENTICATE XOAUTH2 " + base64.b64encode(f"user={address(user)}\1auth=Bearer {token}\1\1".encode()).decode())
        return reply.ok and client.ask("EXAMINE INBOX").ok and [subject_of(body) for _, _, body in client.fetch()]


def replace_b(pair):
    """Puts side b's machine aside as `old`, and links a new one."""
    pair.kill("b")
    subprocess.run(["cp", "-a", pair.folder / "b", pair.folder / "old"], check=True)
    empty_disk(pair, "b")
    for witness in (pair.folder / "b").glob("witness*"):
        witness.unlink()
    pair.start("b")
    pair.meet()
