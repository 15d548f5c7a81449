package failure

// Codes lists every [Code].
func Codes() []Code {
	return []Code{
		Conflict, Rejected, SQL, Forbidden, Removed, NoQuorum, UnknownOutcome, CatchingUp, SnapshotExpired, Undone, MaybeUndone, Spent, HistoryGone,
		InviteUsed, InviteExpired, InviteInvalid, TooLarge, Overloaded, DiskFull, UpgradeRequired, Frozen, NotFound, Invalid, Internal,
	}
}
