"""A link with a round trip, which can fall silent, or call a function after so many bytes."""
import queue
from lg_lib import *


class FarLink(Link):
    def __init__(self, round_trip=0.02):
        super().__init__()
        self.delay, self.silent, self.left, self.then, self.carried = round_trip / 2, set(), None, None, 0

    def after(self, size, then):
        self.left, self.then = size, then

    def _pump(self, source, sink, sender):
        waiting = queue.Queue(64)

        def pass_on():
            with contextlib.suppress(OSError):
                while item := waiting.get():
                    time.sleep(max(0, item[0] - time.monotonic()))
                    while sender in self.silent and not self.is_cut:
                        time.sleep(0.02)
                    sink.sendall(item[1])
            hang_up(source, sink)
            while item:
                item = waiting.get()

        passer = background(pass_on)
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(16 << 10):
                then = None
                with self._lock:
                    due = time.monotonic()
                    if rate := self.rate:
                        due = self._free_at[sender] = max(self._free_at.get(sender, 0), due - 0.005) + len(data) / rate
                    self.carried += len(data)
                    if self.then:
                        self.left -= len(data)
                        if self.left < 0:
                            then, self.then = self.then, None
                if then:
                    background(then)
                time.sleep(max(0, due - time.monotonic()))
                waiting.put((time.monotonic() + self.delay, data))
        waiting.put(None)
        passer.join()


def do(pair, side, *commands):
    with pair.imap(side, "u0") as client:
        for command in commands:
            client.must(command)
            time.sleep(0.1)


def lose_b_with_a_late_stream(pair, third, on_b, on_a, after_the_link):
    """Side b runs some commands while apart, and loses its disk. Side a runs its own before the stand-in is read.

    With --beside the stand-in is the default folder, and has no fault. Its stream has 30 MB of other mail, and the link 20 Mbit/s.
    """
    until_ok(pair)
    pair.part()
    if not third:
        pair.deliver("b", "u1", *(mail(f"other {i}", 500_000) for i in range(60)))
    do(pair, "b", *on_b)
    lose_disk(pair, "b")
    third.link.cut() if third else pair.link.narrow(20)
    if not after_the_link:
        do(pair, "a", *on_a)
    pair.link.heal()
    boot(pair, "b")
    time.sleep(6 if third else 3)
    if after_the_link:
        do(pair, "a", *on_a)
    third.link.heal() if third else pair.link.narrow(None)
    until_ok(pair)


def up(pair):
    return pair.up() if "--beside" in sys.argv else up_with_third(pair)
