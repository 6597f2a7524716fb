package registrar

import (
	"context"
	"errors"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
)

// A Seal hides short texts from a stand-in, under the pair's keys.
type Seal interface {
	Close(plain []byte) []byte
	// OpenAll returns nil in place of each that no key opens.
	OpenAll(ctx context.Context, closed [][]byte) ([][]byte, error)
}

// Sealed is a registrar that can neither read a raise nor change it. Each is sealed whole, and travels as the account's name of an empty one.
// So that registrar needs no new rule, but it can't tell that two raises are of one folder, and keeps both.
type Sealed struct {
	Registrar
	Seal Seal
}

var errUnopened = errors.New("it has a raise that none of this side's keys has sealed")

// Ask implements Registrar.
func (r Sealed) Ask(ctx context.Context, p protocol.Petition) (protocol.Reply, error) {
	if p.Sealed { // 1.3.0 would take a sealed one for another account's, and jump too short
		closed := make([]merge.Raise, len(p.Raises))
		for i := range p.Raises {
			closed[i].Account = string(r.Seal.Close(codec.Append(nil, &p.Raises[i])))
		}
		p.Raises = closed
	}
	reply, err := r.Registrar.Ask(ctx, p)
	if err != nil || len(reply.Raises) == 0 {
		return reply, err
	}
	var raises []merge.Raise
	var closed [][]byte
	for _, raise := range reply.Raises {
		if !p.Sealed && raise.Folder != 0 {
			raises = append(raises, raise)
		} else {
			closed = append(closed, []byte(raise.Account))
		}
	}
	opened, err := r.Seal.OpenAll(ctx, closed)
	if err != nil {
		return protocol.Reply{}, err
	}
	for _, plain := range opened {
		var raise merge.Raise
		if plain == nil || codec.Decode(plain, &raise) != nil {
			return protocol.Reply{}, errUnopened // so only a wide jump is sure to pass it
		}
		raises = append(raises, raise)
	}
	reply.Raises = merge.WithRaises(nil, raises)
	return reply, nil
}
