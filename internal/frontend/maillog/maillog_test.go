package maillog

import (
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/iotest"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/support/logqueue"
)

func TestMessageID(t *testing.T) {
	for message, want := range map[string]string{
		"Subject: x\r\nMessage-ID: <a@b>\r\nMessage-ID: <c@d>\r\n\r\n":       "<a@b>",
		"message-id:\r\n\t<a@b>\r\n\r\n":                                     "<a@b>",
		"X: " + strings.Repeat("x", 5000) + "\nMessage-Id:<a@b>\n":           "<a@b>",
		"Subject: x\r\n Message-ID: <a@b>\r\n\r\nMessage-ID: <secret@b>\r\n": "",
		"Message-ID:\r\nSubject:\r\n secret\r\n\r\n":                         "",
		"Message-ID: " + strings.Repeat("x", 5000) + "\r\n":                  strings.Repeat("x", maxText),
	} {
		var s Sniffer
		io.Copy(&s, iotest.OneByteReader(strings.NewReader(message)))
		if stored := MessageID(strings.NewReader(message)); s.MessageID() != want || stored != want {
			t.Errorf("%.60q gave %q and %q, want %q", message, s.MessageID(), stored, want)
		}
	}
}

// BenchmarkDelivered is all that the log adds to a delivery.
func BenchmarkDelivered(b *testing.B) {
	header := []byte(strings.Repeat("Received: from mx.example.org (mx.example.org [192.0.2.1]) by mail.example.org\r\n", 30) + "Message-ID: <20270105.4711@example.org>\r\n\r\n")
	queue := logqueue.New(io.Discard)
	l := New(Options{Handler: slog.NewTextHandler(queue.Bulk(), nil), Dropped: queue.Dropped})
	c := NewClient("lmtp", &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)})
	b.ReportAllocs()
	for b.Loop() {
		var s Sniffer
		s.Write(header)
		l.Delivered(c, Delivery{Account: "ann@example.org", Sender: "bob@example.com", MessageID: s.MessageID(), Content: mailbox.ContentID{1}, Size: 23_000,
			Deeds: []mailbox.Deed{{Verb: mailbox.Added, To: mailbox.Place{Name: mailbox.Inbox}}}})
	}
}
