package pop3

import (
	"bufio"
	"bytes"
	"io"
)

// writeStuffed writes a message's header and so many lines of its body, and then the final dot (RFC 1939, section 3).
//
// Every line is given a CRLF, though the store keeps bare line feeds. Clients differ in whether those
// end a line, so a dot after one would either be doubled in their copy, or end the message early.
func writeStuffed(out *bufio.Writer, message io.Reader, bodyLines int64) error {
	in := bufio.NewReaderSize(message, outputBuffer)
	for lineStart, inBody := true, false; !inBody || bodyLines > 0; {
		piece, err := in.ReadSlice('\n')
		partial := err == bufio.ErrBufferFull
		if err != nil && err != io.EOF && !partial {
			return err
		} else if len(piece) == 0 && lineStart {
			break
		}
		if partial && piece[len(piece)-1] == '\r' { // leave it for the line feed that may follow
			_ = in.UnreadByte()
			piece = piece[:len(piece)-1]
		}
		if lineStart && piece[0] == '.' {
			out.WriteByte('.')
		}
		if text, ended := bytes.CutSuffix(piece, []byte("\n")); ended {
			piece = bytes.TrimSuffix(text, []byte("\r"))
		}
		if _, err := out.Write(piece); err != nil {
			return err
		}
		if !partial {
			if out.WriteString("\r\n"); inBody {
				bodyLines--
			}
			inBody = inBody || lineStart && len(piece) == 0
		}
		lineStart = !partial
	}
	_, err := out.WriteString(".\r\n")
	return err
}
