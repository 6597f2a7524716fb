package auth

// Resolver is a Source that can say, without waiting, whose a name or an alias is.
type Resolver interface {
	// Resolve fails with ErrUnknown for any that it doesn't know of yet.
	Resolve(name string) (Record, error)
}

// Resolve implements Resolver.
func (f *File) Resolve(name string) (Record, error) {
	if r, found, ended := f.state.Load().newest.resolve(name); found && ended {
		return r, nil
	}
	return f.Current(name)
}

// Claims implements Claimer.
func (f *File) Claims(address string) (bool, error) { return offhand{f}.Claims(address) }

// Offhand returns a source that asks no peer, directory or database. It is for advice, and must bounce no name.
func Offhand(r Resolver) Source { return offhand{r} }

type offhand struct{ Resolver }

func (o offhand) Find(name string) (Record, error) { return o.Resolve(name) }

func (o offhand) Claims(address string) (bool, error) {
	_, err := o.Resolve(address)
	return err == nil, nil
}
