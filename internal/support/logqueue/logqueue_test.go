package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"
)

func TestABlockedLogLosesOnlyWhatItCounts(t *testing.T) {
	from, to := io.Pipe()
	q := New(to)
	const lines = 3 * bulkRoom / 1000
	for i := range lines { // these would never end if they waited
		fmt.Fprintf(q.Bulk(), "%0999d\n", i)
	}
	for range 1000 {
		io.WriteString(q, "audit\n")
	}
	go func() {
		q.Flush(time.Minute)
		to.Close()
	}()
	var last string
	var bulk, audit int64
	for in := bufio.NewScanner(from); in.Scan(); {
		if line := in.Text(); line == "audit" {
			audit++
		} else if bulk++; len(line) != 999 || line <= last {
			t.Fatalf("line %s is torn, or out of order", strings.TrimLeft(line, "0"))
		} else {
			last = line
		}
	}
	if q.Dropped() == 0 || bulk+q.Dropped() != lines || audit != 1000 {
		t.Errorf("wrote %d bulk and %d prompt lines, and dropped %d", bulk, audit, q.Dropped())
	}
}
