package programs

// IsPlain reports whether a program is of the one kind that every level takes: one-shot, and no restore.
func IsPlain(program []byte) bool {
	var r Reader
	return r.Open(program) == nil && r.Mode == ModeOneShot && r.Flags&^FlagForeignKeysOff == 0
}

// IsRestore reports whether a program puts a file's tables back.
func IsRestore(program []byte) bool {
	var r Reader
	return r.Open(program) == nil && r.Flags&FlagRestore != 0
}

var reminder = string((&Header{Mode: ModeOneShot, Flags: FlagRestore}).Append(nil))

// Reminder returns a restore with no steps, which tells the leader that a real one is still on its way.
func Reminder() []byte { return []byte(reminder) }

// IsReminder recognizes a [Reminder].
func IsReminder(program []byte) bool { return string(program) == reminder }

// Undoes returns the commit that a program reverses, or zero.
func Undoes(program []byte) Undo {
	var r Reader
	if r.Open(program) != nil {
		return Undo{}
	}
	return r.Undoes
}
