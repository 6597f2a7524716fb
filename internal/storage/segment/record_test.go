package segment

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// sample returns a body whose first half compresses and whose second does not.
func sample(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		if data[i] = byte(rand.Uint32()); i < size/2 {
			data[i] &= 7
		}
	}
	return data
}

func encode(t testing.TB, c *Codec, data []byte) (mailbox.ContentID, []byte) {
	var blocks bytes.Buffer
	id, size, err := c.Encode(&blocks, iotest.HalfReader(bytes.NewReader(data)))
	if err != nil || size != int64(len(data)) || id != sha256.Sum256(data) {
		t.Fatalf("encoding %d bytes gave %v, %d, %v", len(data), id, size, err)
	}
	return id, append(Header(id, size), blocks.Bytes()...)
}

func TestAnyRangeOfAnySizeReadsBack(t *testing.T) {
	c := NewCodec()
	for _, size := range []int{0, 1, firstBlockSize - 1, firstBlockSize, firstBlockSize + 1, firstBlockSize + blockSize, 300_000} {
		data := sample(size)
		id, record := encode(t, c, data)
		r, err := c.NewReader(id, bytes.NewReader(record), int64(len(record)))
		if err != nil {
			t.Fatal(err)
		}
		for range 50 {
			offset, got := rand.IntN(size+2), make([]byte, 1+rand.IntN(100_000))
			want := data[min(offset, size):min(offset+len(got), size)]
			n, err := r.ReadAt(got, int64(offset))
			if !bytes.Equal(got[:n], want) || (err == io.EOF) != (n < len(got)) || err != nil && err != io.EOF {
				t.Fatalf("%d bytes at %d of %d: got %d, %v", len(got), offset, size, n, err)
			}
		}
		if err := errors.Join(r.Check(), r.Verify()); err != nil {
			t.Errorf("size %d: %v", size, err)
		}
	}
}

func TestEveryFlippedByteAndEveryCutIsNoticed(t *testing.T) {
	c := NewCodec()
	id, record := encode(t, c, append(make([]byte, firstBlockSize+blockSize), sample(100)...))
	check := func(record []byte) error {
		r, err := c.Parse(id, record)
		if err != nil {
			return err
		}
		return r.Check()
	}
	for i := range record {
		if err := check(record[:i]); !errors.Is(err, ErrDamaged) {
			t.Errorf("cut at %d: %v", i, err)
		}
		record[i] ^= 1 << (i % 8)
		if err := check(record); !errors.Is(err, ErrDamaged) {
			t.Errorf("flip at %d: %v", i, err)
		}
		record[i] ^= 1 << (i % 8)
	}
}

func TestVerifyFindsAnotherBodyUnderGoodChecksums(t *testing.T) {
	c := NewCodec()
	id, _ := encode(t, c, []byte("this"))
	_, record := encode(t, c, []byte("that"))
	copy(record, Header(id, 4))
	r, err := c.Parse(id, record)
	if err != nil || r.Check() != nil || !errors.Is(r.Verify(), ErrDamaged) {
		t.Errorf("only Verify should fail; Parse gave %v", err)
	}
}

type countingFile struct {
	io.ReaderAt
	bytes int
}

func (f *countingFile) ReadAt(p []byte, offset int64) (int, error) {
	f.bytes += len(p)
	return f.ReaderAt.ReadAt(p, offset)
}

func TestReadingAHeaderOrATailLeavesTheRestAlone(t *testing.T) {
	c := NewCodec()
	id, record := encode(t, c, sample(1<<20))
	for offset, limit := range map[int64]int{0: 9 << 10, 1<<20 - 2000: 65 << 10} {
		file := &countingFile{ReaderAt: bytes.NewReader(record)}
		r, err := c.NewReader(id, file, int64(len(record)))
		if err == nil {
			_, err = r.ReadAt(make([]byte, 2000), offset)
		}
		if err != nil || file.bytes > limit {
			t.Errorf("at %d: read %d bytes, %v", offset, file.bytes, err)
		}
	}
}

func TestASenderThatHangsUpMakesNoBody(t *testing.T) {
	cut := io.MultiReader(bytes.NewReader(sample(100)), iotest.ErrReader(io.ErrUnexpectedEOF))
	if _, _, err := NewCodec().Encode(io.Discard, cut); err != io.ErrUnexpectedEOF {
		t.Errorf("got %v", err)
	}
}

// FuzzBlock gives the decoder what a faulty peer could: any payload, under a right checksum.
func FuzzBlock(f *testing.F) {
	c := NewCodec()
	for _, data := range [][]byte{[]byte("x"), make([]byte, 500), sample(3000), append(attachment(400, 76), make([]byte, 300)...)} {
		_, record := encode(f, c, data)
		f.Add(record[HeaderSize:], uint16(len(data)))
	}
	f.Fuzz(func(t *testing.T, block []byte, size uint16) {
		if len(block) >= frameSize {
			block = bytes.Clone(block)
			seal(0, block)
		}
		var id mailbox.ContentID
		r, err := c.Parse(id, append(Header(id, int64(size)), block...))
		if err != nil || !errors.Is(r.Verify(), ErrDamaged) {
			t.Errorf("a record passed for an id that nothing hashes to; Parse gave %v", err)
		}
	})
}
