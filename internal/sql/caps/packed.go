package caps

// Pack appends the set in a form that [Unpack] takes without parsing or allocating. It must never leave the process.
func (s Set) Pack(to []byte) []byte { return append(append(to, byte(s.held)), s.tables...) }

// Unpack reverses [Set.Pack].
func Unpack(packed string) Set { return Set{held: Cap(packed[0]), tables: packed[1:]} }
