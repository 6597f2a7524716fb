"""Large folders whose flags change again and again."""

from harness import mail


def fill(client, count, folder="INBOX"):
    """Appends so many small messages, many at a time."""
    for first in range(0, count, 2000):
        messages = (mail(str(i)) for i in range(first, min(count, first + 2000)))
        client.must(f"APPEND {folder}" + b"".join(b" {%d+}\r\n%s" % (len(m), m) for m in messages).decode())


def toggle(client, flag, times):
    """Sets a flag on all of the selected folder, takes it off again, and so on."""
    for i in range(times):
        client.must(f"UID STORE 1:* {'+-'[i % 2]}FLAGS.SILENT ({flag})")


def problems(pair, side="a"):
    return [line for line in pair.command(side, "status").stdout.splitlines() if line.startswith(("WARNING", "CRITICAL"))]
