package store

// secretsFile is no record, since Pebble would keep an erased day key until it happened to compact.
const secretsFile = "visits.key"

// Secrets returns what [Store.KeepSecrets] was last given, or nil if that can't be read.
func (s *Store) Secrets() []byte {
	secrets, _ := s.folder.read(secretsFile)
	return secrets
}

// KeepSecrets replaces the network's secrets. Only one call may be under way.
func (s *Store) KeepSecrets(secrets []byte) error {
	return s.folder.replace(secretsFile, secrets)
}
