"""A small client for a stand-in."""

import hashlib
import hmac
import struct

from fh_lib import *



def hkdf(secret, info):
    return hmac.digest(hmac.digest(bytes(32), secret, "sha256"), info.encode() + b"\1", "sha256")


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def sized(data):
    return varint(len(data)) + data


def field(tag, value):
    return varint(tag << 3) + varint(value) if isinstance(value, int) else varint(tag << 3 | 2) + sized(value)


APPEND, LIST, READ, DROP, CALL, HELLO = range(1, 7)
DONE = 128


class Lodger:
    """Proves a key, and names a code. It doesn't check the stand-in, which the script has started itself."""

    def __init__(self, folder, port, key, code, greet=True):
        number = hkdf(hkdf(key.encode(), "twinbox stand-in side"), "twinbox token/0")
        pem = folder / f"lodger-{number[:6].hex()}.pem"
        if not pem.exists():
            der = bytes.fromhex("30310201010420") + number + bytes.fromhex("a00a06082a8648ce3d030107")
            pem.write_bytes(subprocess.run(["openssl", "ec", "-inform", "DER"], input=der, capture_output=True, check=True).stdout)
            pem.write_text(pem.read_text() + sh("openssl", "req", "-x509", "-key", pem, "-subj", "/CN=side"))
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(pem)
        context.set_alpn_protocols(["twinbox-stand-in/1"])
        name = hashlib.sha256(code.encode()).hexdigest()[:32] + ".stand-in.twinbox.invalid"
        self.socket = context.wrap_socket(socket.create_connection(("127.0.0.1", port), 20), server_hostname=name)
        self.file = self.socket.makefile("rb")
        if greet and self.ask(HELLO, name=secrets.token_hex(8).encode(), entries=[code.encode()])[0] != DONE:
            raise ConnectionError("not admitted")

    def raw(self, message):
        """Returns the answer, whose first byte is its kind."""
        self.socket.sendall(struct.pack(">II", len(message), 1) + message)
        while len(prefix := self.file.read(8)) == 8:
            if size := struct.unpack(">II", prefix)[0]:
                return self.file.read(size)
        raise ConnectionError("the stand-in hung up")

    def ask(self, kind, number=0, name=b"", note=b"", entries=()):
        return self.raw(bytes([kind]) + varint(number) + sized(name) + b"".join(map(sized, [note, *entries])))

    def petition(self, errand, accounts=()):
        """The errand 3 begins a term, and 1 adds a raise for each name."""
        raises = b"".join(field(6, field(1, name) + field(2, 1)) for name in accounts)
        return self.ask(CALL, name=b"registrar", entries=[field(1, errand) + field(2, 7) + field(3, 1) + field(4, 1) + field(5, field(1, 1) + field(2, 1)) + raises])

    def close(self):
        self.file.close()
        self.socket.close()
