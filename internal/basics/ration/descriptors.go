package ration

// Clients may have half of the descriptors. The rest is for the store and the network, without which nothing commits.

// Connections returns how many clients may be connected at once, of the number that is wanted.
func Connections(wanted int) int { return min(wanted, descriptors()/2) }

// PageFiles returns how many strands' files may stay open.
func PageFiles() int { return descriptors() / 4 }

// TableFiles returns how many files of the key-value store may stay open, of the number that is wanted.
func TableFiles(wanted int) int { return min(wanted, descriptors()/8) }
