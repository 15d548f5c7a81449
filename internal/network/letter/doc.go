// Package letter lets a device that has just woken deal with a host in single packets, with no handshake, and lets the
// host forget it afterwards. It does no I/O and reads no clock: packets and the time go in, and packets and messages come
// out. Nothing in it is safe for concurrent use.
//
// A host's [DayKeys] give each device a [Grant]. Under that the device begins a [Visit], and writes letters. The host
// keeps a [Reception] for a few seconds, and writes replies. Either side can make a session of the visit.
//
// Neither side has a timer. A letter is sent again only when its owner calls [Visit.Repeat], and a reply only in answer
// to that. docs/formats/visits.md gives the bytes, and says why replays gain nothing.
package letter
