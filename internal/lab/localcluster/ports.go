package localcluster

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
	"sync/atomic"
)

const (
	portsPerNode = 2 // HTTP, then the node transport.
	// Free ranges are picked below the ports of outgoing connections, which start at 16384 on some systems.
	minPickedPort   = 10000
	maxPickedPort   = 16384
	maxPickAttempts = 50
	sparePortCount  = 32 // After each range, for added nodes.
)

// Picked ranges follow each other from a random start, so the clusters of one process do not share ports that
// are free only because their node is starting or down.
var (
	firstPortOffset = rand.IntN(maxPickedPort - minPickedPort)
	pickedPortCount atomic.Int64
)

func formatLoopbackAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// checkPorts returns an error unless count ports from first can be bound.
func checkPorts(first, count int) error {
	last := first + count - 1
	if first < 1 || first > math.MaxUint16 || last > math.MaxUint16 {
		return fmt.Errorf("--base-port %d: the cluster needs ports %d to %d, which are not all within 1 to %d", first, first, last, math.MaxUint16)
	}
	for port := first; port <= last; port++ {
		listener, err := net.Listen("tcp", formatLoopbackAddress(port))
		if err == nil {
			err = listener.Close()
		}
		if err != nil {
			return fmt.Errorf("port %d is not available: %w; the cluster needs ports %d to %d, so choose another --base-port", port, err, first, last)
		}
	}
	return nil
}

// PickFreePorts returns the first of count consecutive ports that can be bound.
func PickFreePorts(count int) (first int, err error) {
	for range maxPickAttempts {
		reservedCount := count + sparePortCount
		offset := firstPortOffset + int(pickedPortCount.Add(int64(reservedCount))) - reservedCount
		first = minPickedPort + offset%max(1, maxPickedPort-minPickedPort-reservedCount)
		err = checkPorts(first, count)
		if err == nil {
			break
		}
	}
	return first, err
}
