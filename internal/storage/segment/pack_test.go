package segment

import (
	"bytes"
	"encoding/base64"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/mail"
)

func attachment(size, width int) (lines []byte) {
	for line := range slices.Chunk(base64.StdEncoding.AppendEncode(nil, sample(2 * size)[size:]), width) {
		lines = append(append(lines, line...), lineEnd...)
	}
	return lines
}

func roundTrip(t *testing.T, c *Codec, data []byte) (length int) {
	id, record := encode(t, c, data)
	r, err := c.Parse(id, record)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Release()
	if got, err := io.ReadAll(io.NewSectionReader(r, 0, r.Size())); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("%q came back as %q, %v", data, got, err)
	}
	return len(record)
}

func TestAttachmentsAreStoredDecoded(t *testing.T) {
	c := NewCodec()
	for _, width := range []int{60, 72, 76} {
		for _, size := range []int{57*100 - 1, 200_000} {
			data := slices.Concat([]byte("head\r\n"), attachment(size, width), []byte("--\r\n"), attachment(size, 64), []byte("end"))
			if length := roundTrip(t, c, data); length > 2*size*102/100 {
				t.Errorf("%d bytes in lines of %d took %d", 2*size, width, length)
			}
		}
	}
}

func TestNoOddByteInAnAttachmentIsLost(t *testing.T) {
	c, data := NewCodec(), attachment(57*6, 76)
	for _, at := range []int{0, 40, 75, 76, 77, 4*78 + 74, len(data) - 3} {
		for b := range 256 {
			odd := bytes.Clone(data)
			odd[at] = byte(b)
			roundTrip(t, c, odd)
		}
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(attachment(400, 76), uint8(0))
	f.Add(append(attachment(300, 48), "text\r\n"...), uint8(200))
	f.Add([]byte(strings.Repeat("word", 12)+"\r\n"), uint8(5))
	c := NewCodec()
	f.Fuzz(func(t *testing.T, data []byte, repeats uint8) {
		roundTrip(t, c, bytes.Repeat(data[:min(len(data), 1000)], 1+int(repeats)))
	})
}

// BenchmarkCodec includes SHA-256 both ways.
func BenchmarkCodec(b *testing.B) {
	c, source := NewCodec(), mail.NewSource(1, mail.MeanSize)
	var messages, records [2000][]byte
	var ids [len(messages)]mailbox.ContentID
	var size, length int
	for i := range messages {
		messages[i] = source.Message(mail.Token(i))
		ids[i], records[i] = encode(b, c, messages[i])
		size, length = size+len(messages[i]), length+len(records[i])
	}
	run := func(name string, do func(i int) error) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(size / len(messages)))
			for i := 0; b.Loop(); i++ {
				if err := do(i % len(messages)); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(size)/float64(length), "ratio")
		})
	}
	run("encode", func(i int) error {
		_, _, err := c.Encode(io.Discard, bytes.NewReader(messages[i]))
		return err
	})
	run("verify", func(i int) error {
		r, err := c.Parse(ids[i], records[i])
		if err != nil {
			return err
		}
		defer r.Release()
		return r.Verify()
	})
}

// A pair may mix builds, and the two compressors give different bytes.
func TestRecordsOfBothCompressorsAreRead(t *testing.T) {
	for _, name := range []string{"cgo", "other"} {
		record, err := os.ReadFile("testdata/" + name + ".record")
		if err != nil {
			t.Fatal(err)
		}
		r, err := NewCodec().Parse(mailbox.ContentID(record[:len(mailbox.ContentID{})]), record)
		if err == nil {
			err = r.Verify()
		}
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
