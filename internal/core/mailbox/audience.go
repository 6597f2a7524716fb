package mailbox

import "twinbox.dev/twinbox/internal/core/codec"

// Audience is the guests who could read a folder when mail was restored to it, for all that its side knew.
type Audience struct{ Readers []string }

// Code implements codec.Record.
func (a *Audience) Code(c *codec.Coder) { codec.Strings(c, 1, &a.Readers) }
