package lmtp

import (
	"io"
	"strconv"
	"strings"
)

// bdat takes a whole chunked message (RFC 3030), from its first BDAT on.
func (s *session) bdat(args string) {
	r := &chunkReader{s: s}
	switch {
	case !r.begin(args):
	case s.tx == nil:
		r.refuse(replyNeedSender)
	case len(s.tx.recipients) == 0:
		r.refuse(replyNoRecipients)
	default:
		s.accept(r)
	}
}

// chunkReader reads the chunks of a message as one stream, and answers the commands between them.
type chunkReader struct {
	s    *session
	left int64 // of this chunk
	last bool
}

func (r *chunkReader) Read(p []byte) (int, error) {
	for r.left == 0 {
		if r.last {
			return 0, io.EOF
		}
		r.s.answer(replyOK)
		if !r.nextChunk() {
			return 0, errCutOff
		}
	}
	n, err := r.s.in.Read(p[:min(int64(len(p)), r.left)])
	if r.left -= int64(n); err != nil && r.left > 0 {
		return n, errCutOff
	}
	return n, nil
}

// nextChunk returns false if the client gives up on the message.
func (r *chunkReader) nextChunk() bool {
	for {
		cmd, ok := r.s.next()
		if !ok {
			return false
		}
		switch cmd.verb {
		case "BDAT":
			return r.begin(cmd.args)
		case "RSET", "LHLO", "QUIT":
			r.s.unread = &cmd
			return false
		case "NOOP":
			r.s.answer(replyOK)
		default:
			r.s.answer(replyNeedChunks)
		}
	}
}

// begin starts a chunk, or refuses its command.
func (r *chunkReader) begin(args string) bool {
	count, marker, _ := strings.Cut(args, " ")
	size, err := strconv.ParseUint(count, 10, 63)
	if err != nil {
		size = 0
	}
	r.left, r.last = int64(size), strings.EqualFold(marker, "LAST")
	if err != nil || !r.last && marker != "" {
		r.refuse(replyBadChunk)
		return false
	}
	return true
}

// refuse skips the chunk, which comes whatever we say, and ends the transaction (RFC 3030, section 2).
func (r *chunkReader) refuse(why reply) {
	r.s.tx = nil
	if _, err := io.CopyN(io.Discard, r.s.in, r.left); err == nil {
		r.s.answer(why)
	}
}
