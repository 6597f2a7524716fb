"""Uses one side over implicit TLS, and the other over STARTTLS."""
import imaplib
import ssl
import sys

cert_file, implicit, starttls, user, password = sys.argv[1:]
context = ssl.create_default_context(cafile=cert_file)


def ok(result):
    assert result[0] == "OK", result
    return result[1]


with imaplib.IMAP4_SSL(*implicit.split(":"), ssl_context=context) as a:
    ok(a.login(user, password))
    ok(a.create("Entw&APw-rfe"))
    message = "Subject: written\r\n\r\nGrüße\r\n".encode()
    ok(a.append("Entw&APw-rfe", r"(\Draft)", imaplib.Time2Internaldate(1e9), message))

with imaplib.IMAP4(*starttls.split(":")) as b:
    ok(b.starttls(context))
    ok(b.authenticate("PLAIN", lambda _: f"\0{user}\0{password}"))
    assert any(line.endswith(b"Entw&APw-rfe") for line in ok(b.list()))
    assert ok(b.select("Entw&APw-rfe")) == [b"1"]
    b.literal = "grüße".encode()
    assert ok(b.search("UTF-8", "BODY")) == [b"1"]
    (head, body), _ = ok(b.fetch("1", "(RFC822 INTERNALDATE)"))
    assert body == message, body
    assert b"09-Sep-2001 01:46:40" in head and rb"\Seen" in imaplib.ParseFlags(head), head
    ok(b.copy("1", "INBOX"))
    ok(b.store("1", "+FLAGS", r"\Deleted"))
    assert ok(b.expunge()) == [b"1"]
