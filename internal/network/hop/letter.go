package hop

// FirstLetter is the lowest first byte of a body that is part of a visit. See package letter.
const FirstLetter = 9

// IsLetter reports whether the frame carries a letter or a reply. Those need no proved address, since the replies
// that a letter draws fit what may be sent to an unproved one.
func (f *Frame) IsLetter() bool {
	return f.Type <= TypeCalled && len(f.Body) > 0 && f.Body[0] >= FirstLetter
}
