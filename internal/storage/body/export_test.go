package body

func (l *Loader) SetPerTable(bodies int) { l.perTable = bodies }
