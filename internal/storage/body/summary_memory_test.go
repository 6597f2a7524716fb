package body

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

func TestSummariesInMemoryAreBounded(t *testing.T) {
	var c summaryCache
	summary, names := strings.Repeat("x", 10_000), make([]summaryName, 2*summaryMemory/10_000)
	for i := range names {
		names[i].id = mailbox.ContentID{byte(i), byte(i >> 8)}
		c.put(names[i], summary, 0)
	}
	held := 0
	for _, name := range names {
		held += len(c.get(name))
	}
	if held > summaryMemory || held < summaryMemory*9/10 {
		t.Errorf("it holds %d bytes", held)
	}

	late := summaryName{id: mailbox.ContentID{0, 0, 1}}
	c.forget([]mailbox.ContentID{late.id})
	if c.put(late, "read from the disk before it was collected", 0); c.get(late) != "" {
		t.Error("a collected body's summary came back")
	}
}
