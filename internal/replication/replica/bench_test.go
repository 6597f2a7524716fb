package replica_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

func silent(o *node.Options) { o.Log = slog.New(slog.DiscardHandler) }

// BenchmarkStep is the least that a client's call costs: one step that writes and sends nothing.
func BenchmarkStep(b *testing.B) {
	side, _ := nodetest.Pair(b, silent)
	must.Succeed(b, rig.Deliver(b.Context(), side, "ann", "Subject: hello\r\n\r\n"))
	account := side.Open("ann")
	defer account.Close()
	b.ReportAllocs()
	for b.Loop() {
		if _, err := account.Status(b.Context(), mailbox.Inbox); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkDelivery counts the work of both sides, on disks in memory.
func BenchmarkDelivery(b *testing.B) {
	side, _ := nodetest.Pair(b, silent)
	text := strings.Repeat("A line of a letter.\r\n", 100)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if err := rig.Deliver(b.Context(), side, fmt.Sprint("u", i%100), fmt.Sprintf("Subject: %d\r\n\r\n%s", i, text)); err != nil {
			b.Fatal(err)
		}
	}
}
