package programs

// IsPlain reports whether a program is of the one kind that every level takes: one-shot, and no restore.
func IsPlain(program []byte) bool {
	var r Reader
	return r.Open(program) == nil && r.Mode == ModeOneShot && r.Flags&^FlagForeignKeysOff == 0
}
