// Package rawsocket reads and writes TCP sockets without telling the Go scheduler about each system call.
//
// The net package announces every read and write as possibly blocking. In a process that was idle a moment
// ago, that wakes the runtime's monitor thread, which then polls until the process is idle again. The sockets
// are non-blocking, so the announcement is unnecessary. journal/transport.md has the measurements.
package rawsocket
