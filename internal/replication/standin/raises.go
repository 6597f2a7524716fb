package standin

import (
	"context"
	"slices"

	"twinbox.dev/twinbox/internal/replication/registrar"
)

// Registrar returns a service as the pair's registrar. Give it a client of its own, or a petition waits behind appends.
func Registrar(c *Client, keys func() []string) registrar.Registrar {
	return registrar.Sealed{Registrar: registrar.StandIn(c.Call), Seal: raiseSeal{Seal(c, keys).(*sealed)}}
}

// raiseSeal implements registrar.Seal.
type raiseSeal struct{ *sealed }

// raisesName is one that no stream can have.
const raisesName = "the raises"

// Close uses the older key while there are two, as the peer may have only that. If the peer has dropped it, a bequest leads there.
func (k raiseSeal) Close(plain []byte) []byte {
	present, _ := k.keys.roots()
	return sealOf(present[len(present)-1], raisesName).close(nil, 0, plain)
}

func (k raiseSeal) OpenAll(ctx context.Context, closed [][]byte) ([][]byte, error) {
	opened := make([][]byte, len(closed))
	openWith := func(roots []root) (all bool) {
		for _, from := range roots {
			s := sealOf(from, raisesName)
			for i := range closed {
				if plain, ok := s.open(nil, 0, closed[i]); ok {
					opened[i] = plain
				}
			}
		}
		return !slices.ContainsFunc(opened, func(plain []byte) bool { return plain == nil })
	}
	if openWith(slices.Concat(k.keys.roots())) {
		return opened, nil
	}
	_, roots, _, err := k.survey(ctx)
	openWith(roots)
	return opened, err
}
