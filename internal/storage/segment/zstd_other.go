//go:build !cgo

package segment

import "github.com/klauspost/compress/zstd"

type compressor struct{ encoder *zstd.Encoder }

// compress returns text as a zstd frame, in dst if there is room.
func (c *compressor) compress(dst, text []byte) ([]byte, error) {
	if c.encoder == nil {
		c.encoder = must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(blockSize), zstd.WithEncoderCRC(false)))
	}
	return c.encoder.EncodeAll(text, dst), nil
}
