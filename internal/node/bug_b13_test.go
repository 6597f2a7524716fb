package node_test

import (
	"bufio"
	"bytes"
	"compress/flate"
	"fmt"
	"strings"
	"testing"
)

// Each command is flushed by itself, so the server inflates one at a time.
func TestBugB13CompressedCommandsStillReachPromotedMail(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"NOOP", "UID FETCH 1 FLAGS", "STATUS Trash (MESSAGES)"} {
		atEachHome(t, first, func(r *rig, account string) {
			r.part()
			r.must(r.send(a, account, "first", 10))
			r.must(r.send(b, account, "other", 10))
			apart, err := r.look(a, account)
			r.must(err)
			r.must(r.read(b, account))
			c := r.loginAt(a, account)
			r.must(c.do("COMPRESS DEFLATE"))
			c.in = bufio.NewReader(flate.NewReader(c.in))
			r.rejoin()
			r.settle()

			var sent bytes.Buffer
			w, _ := flate.NewWriter(&sent, flate.BestSpeed)
			answers := func(commands ...string) (all string) {
				sent.Reset()
				for _, command := range commands {
					fmt.Fprintf(w, "t %s\r\n", command)
					r.must(w.Flush())
				}
				go c.Write(bytes.Clone(sent.Bytes()))
				for ended := 0; ended < len(commands); {
					line, err := c.in.ReadString('\n')
					r.must(err)
					if all += line; strings.HasPrefix(line, "t ") {
						ended++
					}
				}
				return all
			}
			got := answers(first, fmt.Sprintf("UID FETCH %d RFC822.SIZE", apart.messages[2].UID))
			if !strings.Contains(got, "RFC822.SIZE") {
				r.t.Errorf("the FETCH missed its message: %q", got)
			}
			if got += answers("NOOP"); !strings.Contains(got, "EXPUNGE") {
				r.t.Errorf("with nothing queued, the promotion is still not told: %q", got)
			}
		})
	}
}
