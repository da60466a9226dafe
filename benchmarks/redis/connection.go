package main

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/gomodule/redigo/redis"

	"github.com/feeddb/feeddb/internal/lab/bench"
	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// connection reads from one copy and writes to the primary.
type connection struct {
	system    *system
	generator *workload.Workload
	endpoint  int
	links     map[int]redis.Conn // By server index.
	// socketTime is the total time spent in socket calls, waiting included.
	socketTime time.Duration
	hits       []checker.Hit
	excluded   map[uint32]bool
	scores     map[uint32]float64
}

// timedSocket adds the duration of each call to total.
type timedSocket struct {
	net.Conn
	total *time.Duration
}

func (s timedSocket) recordTimeSince(start time.Time) { *s.total += time.Since(start) }

func (s timedSocket) Read(buffer []byte) (int, error) {
	defer s.recordTimeSince(time.Now())
	return s.Conn.Read(buffer)
}

func (s timedSocket) Write(buffer []byte) (int, error) {
	defer s.recordTimeSince(time.Now())
	return s.Conn.Write(buffer)
}

func (c *connection) connectTo(serverIndex int) (redis.Conn, error) {
	if link := c.links[serverIndex]; link == nil || link.Err() != nil {
		socket, err := net.Dial("tcp", c.system.servers[serverIndex].address)
		if err != nil {
			return nil, err
		}
		c.links[serverIndex] = redis.NewConn(timedSocket{socket, &c.socketTime}, time.Minute, time.Minute)
	}
	return c.links[serverIndex], nil
}

func (c *connection) Close() {
	for _, link := range c.links {
		link.Close()
	}
}

func (c *connection) SendQuery(query *workload.Query) error {
	link, err := c.connectTo(c.endpoint)
	switch {
	case err != nil:
		return err
	case query.Kind == workload.QuerySearch:
		return fmt.Errorf("%w: the Redis driver has no text search", bench.ErrInvalidRequest)
	case query.Kind != workload.QueryFeed:
		return c.lookUpItems(link, query)
	case c.system.mergesInLua:
		return c.mergeInLua(link, query)
	}
	start, socketTimeBefore := time.Now(), c.socketTime
	for err = errPageChanged; errors.Is(err, errPageChanged); {
		err = c.mergePipelined(link, query)
	}
	c.system.mergeNanoseconds.Add(int64(time.Since(start) - (c.socketTime - socketTimeBefore)))
	return err
}

func (c *connection) DecodeAnswer(_ *workload.Query, answer *checker.Answer) error {
	slices.SortFunc(c.hits, func(a, b checker.Hit) int {
		if a.Score != b.Score {
			return cmp.Compare(b.Score, a.Score)
		}
		return cmp.Compare(formatKey("", a.Item), formatKey("", b.Item))
	})
	answer.Reset()
	answer.Hits = append(answer.Hits, c.hits...)
	return nil
}

func (c *connection) lookUpItems(link redis.Conn, query *workload.Query) error {
	items := query.Items
	if query.HasViewer {
		if err := c.decodeExcluded(link.Do("GET", formatKey("x", query.Viewer))); err != nil {
			return err
		}
		items = slices.DeleteFunc(slices.Clone(items), func(item uint32) bool { return c.excluded[item] })
	}
	return c.readHits(link, items, func(packedItem, uint32) float64 { return 0 })
}

// decodeExcluded replaces c.excluded with a viewer's hidden and seen items.
func (c *connection) decodeExcluded(reply any, err error) error {
	clear(c.excluded)
	packed, _ := reply.([]byte)
	for id := range slices.Chunk(packed, 4) {
		c.excluded[binary.LittleEndian.Uint32(id)] = true
	}
	return err
}

// readHits replaces c.hits with the visible ones among the items.
func (c *connection) readHits(link redis.Conn, indexes []uint32, findBoost func(item packedItem, creator uint32) float64) error {
	c.hits = c.hits[:0]
	if len(indexes) == 0 {
		return nil
	}
	keys := make([]any, len(indexes))
	for position, index := range indexes {
		keys[position] = formatKey("i", index)
	}
	items, err := redis.ByteSlices(link.Do("MGET", keys...))
	for position, item := range items {
		if packedItem(item).isVisible() {
			hit := packedItem(item).convertToHit(indexes[position])
			hit.Score += findBoost(item, hit.Creator)
			c.hits = append(c.hits, hit)
		}
	}
	return err
}
