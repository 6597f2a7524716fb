package segment

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"
)

func TestHugeBuffersLastWhileLentAndThenGoBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &hugeBuffers{size: writeSize, count: 2}
		var checks []func()
		for i := range h.count + 1 {
			want := bytes.Repeat([]byte{byte(i + 1)}, writeSize)
			buffer, release := h.get(writeSize)
			copy(buffer, want)
			checks = append(checks, func() {
				defer release()
				if !bytes.Equal(buffer, want) {
					t.Errorf("buffer %d has changed", i)
				}
			})
		}
		for _, check := range checks {
			check()
			time.Sleep(2 * hugeLull)
		}
		synctest.Wait()
		if h.mapped != nil {
			t.Error("idle buffers keep their memory")
		}
	})
}
