package keytable

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/strandline/strandline/internal/sql/programs"
)

// pageBytes leaves room in a database page for SQLite's headers and the row's other columns.
// Every page has this size, so that SQLite overwrites it in place.
const pageBytes = 4028

// A record's numbers. Each has a [column] in its page.
const (
	position = iota
	// rowOffset is the row id less the position, since the two tend to rise together, plus 2⁶³.
	rowOffset
	// expiry is in Unix seconds.
	expiry
	numberCount
)

const (
	// fixedBytes holds a record's name, the low half of its digest and its tag.
	fixedBytes = nameBytes + halfBytes + 1
	// The high halves follow all the records, where a program of level 2 wrote zeros and reads nothing.
	halfBytes = 4
)

// record is one key. Its bytes are mostly the same in any page, so the delta of a move is small.
type record struct {
	place
	digest  uint64
	form    form
	numbers [numberCount]uint64
}

func (r *record) rowID() int64      { return int64(r.numbers[rowOffset] + r.numbers[position] - 1<<63) }
func (r *record) setRowID(id int64) { r.numbers[rowOffset] = uint64(id) - r.numbers[position] + 1<<63 }

// has reports whether one of the record's numbers means anything.
func (r *record) has(number int) bool { return number != rowOffset || r.form.hasRowID() }

// column stores numbers that are close together. Each is at least low, and is stored as width bytes from bit shift up.
// Its lower bits are 0.
type column struct {
	low          uint64
	shift, width int
}

func (c column) mask() uint64 { return 1<<(8*c.width) - 1 }

func (c column) holds(v uint64) bool { return v >= c.low && c.expand(v>>c.shift) == v }

func (c column) expand(stored uint64) uint64 {
	return c.low + ((stored-c.low>>c.shift)&c.mask())<<c.shift
}

func (c column) read(b []byte) uint64 {
	var stored [8]byte
	copy(stored[:c.width], b)
	return c.expand(binary.LittleEndian.Uint64(stored[:]))
}

// appendRecord encodes a record, whose form has a tag.
func appendRecord(b []byte, columns *[numberCount]column, r *record, tag byte) []byte {
	b = append(binary.BigEndian.AppendUint32(append(b, r.name[:]...), uint32(r.digest)), tag)
	for i, c := range columns {
		var stored uint64
		if r.has(i) {
			stored = r.numbers[i] >> c.shift
		}
		for at := range c.width {
			b = append(b, byte(stored>>(8*at)))
		}
	}
	return b
}

func appendHighHalf(b []byte, r *record) []byte {
	return binary.BigEndian.AppendUint32(b, uint32(r.digest>>32))
}

// page is a view of a row's data.
type page struct {
	columns [numberCount]column
	// tags has one byte for each of the forms.
	tags  []byte
	forms []form
	runs  []run
	// records are each of one size. Their capacity reaches to the end of the data.
	records    []byte
	recordSize int
	// highHalves is empty if a program of level 2 has left no room for them.
	highHalves []byte
}

// run is one member's records in a page.
type run struct {
	member []byte
	// from is the index of the first, and count the two bytes of the page that count them.
	from  int
	count []byte
}

func (r run) end() int { return r.from + int(binary.BigEndian.Uint16(r.count)) }

func parse(data []byte) (p page, _ error) {
	d := programs.Decoder{Rest: data}
	p.recordSize = fixedBytes
	for i := range p.columns {
		c := column{low: uint64(d.Varint()), shift: int(d.Byte()), width: int(d.Byte())}
		if c.width > 8 {
			d.Fail()
		}
		p.columns[i], p.recordSize = c, p.recordSize+c.width
	}
	p.tags = d.Bytes()
	p.forms = make([]form, len(p.tags))
	for i := range p.forms {
		p.forms[i] = form(d.Bytes())
	}
	counts, total := d.Bytes(), 0
	p.runs = make([]run, len(counts)/2)
	for i := range p.runs {
		p.runs[i] = run{member: d.Bytes(), from: total, count: counts[2*i:]}
		total = p.runs[i].end()
	}
	if d.Bad || total*p.recordSize > len(d.Rest) {
		return page{}, errDamaged
	}
	p.records = slices.Clip(d.Rest)[:total*p.recordSize]
	if rest := d.Rest[len(p.records):]; len(rest) >= total*halfBytes {
		p.highHalves = rest[:total*halfBytes]
	}
	return p, nil
}

func (p *page) runOf(member string) (run, bool) {
	for _, r := range p.runs {
		if string(r.member) == member {
			return r, true
		}
	}
	return run{}, false
}

// search returns where a key is, or would go among its member's.
func (p *page) search(key place) (index int, found bool) {
	r, ok := p.runOf(key.member)
	if !ok {
		return 0, false
	}
	index, found = sort.Find(r.end()-r.from, func(i int) int {
		return bytes.Compare(key.name[:], p.records[(r.from+i)*p.recordSize:][:nameBytes])
	})
	return r.from + index, found
}

func (p *page) record(member string, index int) (record, error) {
	b := p.records[index*p.recordSize:]
	form := bytes.IndexByte(p.tags, b[fixedBytes-1])
	if form < 0 {
		return record{}, errDamaged
	}
	r := record{place: place{member, [nameBytes]byte(b)}, digest: uint64(binary.BigEndian.Uint32(b[nameBytes:])), form: p.forms[form]}
	if len(p.highHalves) > 0 {
		r.digest |= uint64(binary.BigEndian.Uint32(p.highHalves[index*halfBytes:])) << 32
	}
	b = b[fixedBytes:]
	for i, c := range p.columns {
		r.numbers[i], b = c.read(b), b[c.width:]
	}
	return r, nil
}

// unpack appends the records of a row's data.
func unpack(records []record, data []byte) ([]record, error) {
	p, err := parse(data)
	for _, run := range p.runs {
		member := string(run.member)
		for i := run.from; i < run.end(); i++ {
			r, err := p.record(member, i)
			if err != nil {
				return nil, err
			}
			records = append(records, r)
		}
	}
	return records, err
}

// hasExpired reports whether a key had expired by a time.
func (p *page) hasExpired(by uint64) bool { return len(p.records) > 0 && p.columns[expiry].low <= by }

// hasUnerased reports whether such a key still has more than a stub.
func (p *page) hasUnerased(by uint64) bool {
	if !p.hasExpired(by) {
		return false
	}
	var isStub [256]bool
	for i, f := range p.forms {
		isStub[p.tags[i]] = f.isStub()
	}
	expiries := p.columns[expiry]
	for b := p.records; len(b) > 0; b = b[p.recordSize:] {
		if !isStub[b[fixedBytes-1]] && expiries.read(b[p.recordSize-expiries.width:]) <= by {
			return true
		}
	}
	return false
}

// insert adds a record to the data in place, and reports false if that needs more room or another header.
// The view can't be used afterwards.
func (p *page) insert(index int, r record) bool {
	run, known := p.runOf(r.member)
	form := slices.Index(p.forms, r.form)
	count := len(p.records) / p.recordSize
	if !known || form < 0 || (count+1)*(p.recordSize+halfBytes) > cap(p.records) {
		return false
	}
	for i, c := range p.columns {
		if r.has(i) && !c.holds(r.numbers[i]) {
			return false
		}
	}
	var encoded [fixedBytes + 8*numberCount]byte
	all := slices.Insert(p.records[:len(p.records)+len(p.highHalves)], len(p.records)+index*halfBytes, appendHighHalf(encoded[:0], &r)...)
	p.records = slices.Insert(all, index*p.recordSize, appendRecord(encoded[:0], &p.columns, &r, p.tags[form])...)
	binary.BigEndian.PutUint16(run.count, uint16(run.end()-run.from+1))
	return true
}
