package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bugs PR9 and PR17.
func TestAServiceOutlivesALogThatIsBlockedOrGone(t *testing.T) {
	const asService = "TWINBOX_TEST_AS_SERVICE"
	if os.Getenv(asService) != "" {
		log, flush := serviceLog()
		defer flush()
		for range 200 {
			log.Warn(strings.Repeat("x", 1000))
		}
		return
	}
	t.Parallel()
	for _, gone := range []bool{false, true} {
		reader, writer, err := os.Pipe()
		must.Succeed(t, err)
		if gone {
			reader.Close()
		}
		service := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		service.Env, service.Stderr = append(os.Environ(), asService+"=yes"), writer
		must.Succeed(t, service.Start())
		stuck := time.AfterFunc(patience, func() { service.Process.Kill() })
		if err := service.Wait(); err != nil {
			t.Errorf("with the log's reader gone %v: %v", gone, err)
		}
		stuck.Stop()
		reader.Close()
		writer.Close()
	}
}
