package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/gomodule/redigo/redis"

	"github.com/feeddb/feeddb/internal/lab/bench"
)

const startTimeout = 30 * time.Second

// server is one redis-server process.
type server struct {
	address   string
	directory string
	process   *exec.Cmd
}

// startServer starts a server that fsyncs every write, as a replica of primary unless that is nil.
// Log rewrites are off, so their forks and CPU are not counted.
func startServer(ctx context.Context, executable string, primary *server) (*server, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	listener.Close()
	s := &server{address: listener.Addr().String()}
	s.directory, err = os.MkdirTemp("", "feeddb-redis-")
	if err != nil {
		return nil, err
	}
	host, port, _ := strings.Cut(s.address, ":")
	arguments := []string{
		"--bind", host, "--port", port, "--dir", s.directory, "--save", "",
		"--appendonly", "yes", "--appendfsync", "always", "--auto-aof-rewrite-percentage", "0",
		"--repl-diskless-sync-delay", "0", "--set-max-intset-entries", "4096", "--latency-tracking", "no",
		// A listpack stores scores as text, which every range read and update would parse.
		"--zset-max-listpack-entries", "8",
	}
	if primary != nil {
		arguments = append(append(arguments, "--replicaof"), strings.Split(primary.address, ":")...)
	}
	s.process = exec.Command(executable, arguments...)
	if err := s.process.Start(); err != nil {
		return nil, errors.Join(err, os.RemoveAll(s.directory))
	}
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(50 * time.Millisecond) {
		info, err := s.readInfo()
		if err == nil && info["master_link_status"] != "down" && info["aof_rewrite_in_progress"] == "0" {
			return s, nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return nil, errors.Join(fmt.Errorf("redis-server on %s did not become ready", s.address), err, s.Close())
		}
	}
}

func (s *server) Close() error {
	err := s.process.Process.Kill()
	_ = s.process.Wait() // It reports the signal.
	return errors.Join(err, os.RemoveAll(s.directory))
}

func (s *server) runCommand(name string, arguments ...any) (any, error) {
	link, err := redis.Dial("tcp", s.address)
	if err != nil {
		return nil, err
	}
	defer link.Close()
	return link.Do(name, arguments...)
}

func (s *server) readInfo() (map[string]string, error) {
	text, err := redis.String(s.runCommand("INFO"))
	info := map[string]string{}
	for line := range strings.FieldsSeq(text) {
		name, value, _ := strings.Cut(line, ":")
		info[name] = value
	}
	return info, err
}

func (s *server) readUsage() bench.NodeUsage {
	info, err := s.readInfo()
	parseNumber := func(name string) float64 {
		number, parseErr := strconv.ParseFloat(info[name], 64)
		err = errors.Join(err, parseErr)
		return number
	}
	usage := bench.NodeUsage{
		Node: s.address, Role: "redis",
		CPUSeconds: parseNumber("used_cpu_sys") + parseNumber("used_cpu_user"), ResidentBytes: parseNumber("used_memory_rss"),
	}
	if err == nil {
		usage.Time = time.Now()
	}
	return usage
}
