package protocol

import "twinbox.dev/twinbox/internal/core/codec"

// Addressed reads no more of a Message than its account.
type Addressed struct{ Account string }

// Code implements codec.Record.
func (m *Addressed) Code(c *codec.Coder) { codec.String(c, 1, &m.Account) }
