package main

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/gomodule/redigo/redis"

	"github.com/feeddb/feeddb/internal/lab/bench"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// system is a Redis primary and its replicas, as a bench.System. Every copy serves queries.
type system struct {
	servers     []*server // The primary is first.
	mergesInLua bool
	// mergeNanoseconds is the time that pipelined merges have spent outside socket calls.
	mergeNanoseconds atomic.Int64
}

// runBenchmark starts copyCount servers, measures them and stops them.
func runBenchmark(ctx context.Context, executable string, copyCount int, mergesInLua bool, options bench.Options) (report *bench.Report, err error) {
	s := &system{mergesInLua: mergesInLua}
	var primary *server
	for range copyCount {
		started, startErr := startServer(ctx, executable, primary)
		if startErr != nil {
			return nil, startErr
		}
		defer func() { err = errors.Join(err, started.Close()) }()
		s.servers = append(s.servers, started)
		primary = s.servers[0]
	}
	options.FeedsOnly = true
	return bench.Run(ctx, s, options)
}

func (s *system) Describe(context.Context) (topology bench.Topology, err error) {
	for index, server := range s.servers {
		topology.Endpoints = append(topology.Endpoints, bench.Endpoint{Name: server.address, Region: string(rune('a' + index))})
	}
	return topology, nil
}

// CreateCollections has nothing to do, since Redis has no schemas.
func (s *system) CreateCollections(context.Context, *workload.Workload) error { return nil }

func (s *system) Connect(generator *workload.Workload, endpoint int) bench.Connection {
	return &connection{
		system: s, generator: generator, endpoint: endpoint,
		links: map[int]redis.Conn{}, excluded: map[uint32]bool{}, scores: map[uint32]float64{},
	}
}

func (s *system) ReadUsage(context.Context) []bench.NodeUsage {
	usages := []bench.NodeUsage{{Node: "merge", Role: "merge", Time: time.Now(), CPUSeconds: time.Duration(s.mergeNanoseconds.Load()).Seconds()}}
	for _, server := range s.servers {
		usages = append(usages, server.readUsage())
	}
	return usages
}

// CountDivergentShards treats the data set as one shard, whose copies are equal if their replication offsets are.
func (s *system) CountDivergentShards(context.Context) (int, error) {
	offsets := map[string]bool{}
	for _, server := range s.servers {
		info, err := server.readInfo()
		if err != nil {
			return 0, err
		}
		offsets[info["master_repl_offset"]] = true
	}
	return min(1, len(offsets)-1), nil
}
