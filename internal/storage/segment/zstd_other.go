//go:build !cgo

package segment

import "github.com/klauspost/compress/zstd"

type compressor struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

// compress returns text as a zstd frame, in dst if there is room.
func (c *compressor) compress(dst, text []byte) ([]byte, error) {
	if c.encoder == nil {
		c.encoder = orPanic(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(blockSize), zstd.WithEncoderCRC(false)))
	}
	return c.encoder.EncodeAll(text, dst), nil
}

// decompress returns a frame's text in dst, which must be long enough.
func (c *compressor) decompress(dst, frame []byte) ([]byte, error) {
	if c.decoder == nil {
		c.decoder = orPanic(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(blockSize)))
	}
	return c.decoder.DecodeAll(frame, dst[:0])
}

// orPanic is for constructors that fail only on bad options.
func orPanic[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
