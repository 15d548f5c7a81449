package engine

import "encoding/json"

// markJSON is a [Mark] as it travels in a header. Queues is not text, and as a JSON string it would lose bytes.
type markJSON struct {
	markFields
	Queues []byte
}

type markFields Mark

// MarshalJSON implements [json.Marshaler].
func (m Mark) MarshalJSON() ([]byte, error) {
	return json.Marshal(markJSON{markFields(m), []byte(m.Queues)})
}

// UnmarshalJSON implements [json.Unmarshaler].
func (m *Mark) UnmarshalJSON(data []byte) error {
	var sent markJSON
	err := json.Unmarshal(data, &sent)
	*m = Mark(sent.markFields)
	m.Queues = string(sent.Queues)
	return err
}
