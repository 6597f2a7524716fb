package iosched

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// spins believes a kernel that says no. Most virtual disks say yes, whatever lies under them, so those are tried:
// a platter must go round before one sector can be written again, which takes the fastest 4 ms. Load only adds to that.
func spins(dir string) bool {
	const tries, tooQuick = 10, 3 * time.Millisecond
	device := disk.Device(vfs.Default, dir)
	for _, queue := range []string{"queue", "../queue"} { // the second is a partition's
		text, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/%s/rotational", unix.Major(device), unix.Minor(device), queue))
		if strings.TrimSpace(string(text)) == "0" {
			return false
		}
	}
	file, err := os.OpenFile(dir, unix.O_TMPFILE|unix.O_WRONLY|unix.O_DSYNC, 0o600) // which has no name
	if err != nil {
		return false
	}
	defer file.Close()
	for range tries {
		began := time.Now()
		if _, err := file.WriteAt(make([]byte, disk.PageSize), 0); err != nil || time.Since(began) < tooQuick {
			return false
		}
	}
	return true
}
