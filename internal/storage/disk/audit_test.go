package disk

import (
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug P80.
func TestTheCopyOfAReusedLogIsNotOvertaken(t *testing.T) {
	const name = "000001.log"
	mem := vfs.NewMem()
	must.Succeed(t, WriteFile(mem, "old", strings.Repeat(".", 20)))
	fs := NewAudit(isLog).Wrap(mem)
	log := must.Get(fs.ReuseForWrite("old", name, vfs.WriteCategoryUnspecified))(t)
	must.Get(log.Write([]byte("before")))(t)

	source := must.Get(fs.Open(name))(t)
	copied := must.Get(io.ReadAll(io.LimitReader(source, 10)))(t)
	must.Get(log.Write([]byte("meanwhile")))(t)
	copied = append(copied, must.Get(io.ReadAll(source))(t)...)
	if string(copied) != "before" {
		t.Errorf("the copy is %q, want just what the log had when it began", copied)
	}
}
