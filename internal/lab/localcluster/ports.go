package localcluster

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
)

const (
	portsPerNode = 2 // HTTP, then the node transport.
	// Free ranges are picked below the ports of outgoing connections, which start at 16384 on some systems.
	minPickedPort   = 10000
	maxPickedPort   = 16384
	maxPickAttempts = 200
	portBlockSize   = 16
	sparePortCount  = 32 // After each range, for added nodes.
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

// PickFreePorts returns the first of count consecutive ports that can be bound. Until release is called, no
// process picks them again, although they are free while their node is starting or down.
func PickFreePorts(count int) (first int, release func(), err error) {
	blockCount := (count + sparePortCount + portBlockSize - 1) / portBlockSize
	for range maxPickAttempts {
		first = minPickedPort + portBlockSize*rand.IntN(max(1, (maxPickedPort-minPickedPort)/portBlockSize-blockCount))
		release, err = reservePortBlocks(first, blockCount)
		if err == nil {
			err = checkPorts(first, count)
		}
		if err == nil {
			break
		}
		release()
	}
	return first, release, err
}

// reservePortBlocks binds the first UDP port of each block, as a lock that ends with the process. Nodes use only TCP.
func reservePortBlocks(first, blockCount int) (release func(), err error) {
	var sockets []net.PacketConn
	release = func() {
		for _, socket := range sockets {
			_ = socket.Close() // It has sent nothing.
		}
	}
	for block := range blockCount {
		socket, err := net.ListenPacket("udp", formatLoopbackAddress(first+block*portBlockSize))
		if err != nil {
			return release, fmt.Errorf("reserve ports for the cluster: %w", err)
		}
		sockets = append(sockets, socket)
	}
	return release, nil
}
