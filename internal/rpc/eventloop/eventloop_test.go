package eventloop

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func requireSuccess[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// runOnEachLoop runs test without a loop, and on loops of each kind.
func runOnEachLoop(t *testing.T, test func(*testing.T, *Loop)) {
	t.Run("nil", func(t *testing.T) { test(t, nil) })
	t.Run("watchdog", func(t *testing.T) {
		loop := requireSuccess(NewWithWatchdog())
		defer loop.Close()
		test(t, loop)
	})
	for _, batchInterval := range []time.Duration{0, time.Millisecond} {
		t.Run(fmt.Sprint(batchInterval), func(t *testing.T) {
			loop := requireSuccess(New(batchInterval))
			defer loop.Close()
			test(t, loop)
		})
	}
}

// openConnection returns both ends of a connection. The accepted end belongs to task.
func openConnection(t *testing.T, loop *Loop, task *Task) (accepted Conn, dialed *net.TCPConn) {
	listener := requireSuccess(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	dialed = requireSuccess(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)))
	accepted = requireSuccess(loop.Adopt(requireSuccess(listener.AcceptTCP()), task, task))
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return accepted, dialed
}

func TestConcurrentEchoesKeepEveryByte(t *testing.T) {
	runOnEachLoop(t, func(t *testing.T, loop *Loop) {
		var goroutines sync.WaitGroup
		for index := range 24 {
			task := loop.NewTask()
			accepted, dialed := openConnection(t, loop, task)
			sent := make([]byte, 1<<index) // The largest overflow the sockets' buffers.
			rand.NewChaCha8([32]byte{byte(index)}).Read(sent)
			goroutines.Go(func() {
				defer accepted.Close()
				task.Run(func() {
					requireSuccess(accepted.Write(requireSuccess(io.ReadAll(accepted))))
					requireSuccess(0, accepted.Flush())
				})
			})
			goroutines.Go(func() {
				requireSuccess(requireSuccess(dialed.Write(sent)), dialed.CloseWrite())
				if received := requireSuccess(io.ReadAll(dialed)); !bytes.Equal(received, sent) {
					t.Errorf("received %d bytes that differ from the %d sent", len(received), len(sent))
				}
			})
		}
		goroutines.Wait()
	})
}

func TestWaitsEndAtDeadlinesAndOnClose(t *testing.T) {
	runOnEachLoop(t, func(t *testing.T, loop *Loop) {
		readByte := func(c Conn) error { _, err := c.Read(make([]byte, 1)); return err }
		writeUntilError := func(c Conn) (err error) {
			for data := make([]byte, 1<<20); err == nil; {
				_, err = c.Write(data)
				if err == nil {
					err = c.Flush()
				}
			}
			return err
		}
		for name, wait := range map[string]func(Conn) error{"read": readByte, "write": writeUntilError} {
			for expected, interrupt := range map[error]func(Conn){
				os.ErrDeadlineExceeded: func(c Conn) { c.SetDeadline(time.Now().Add(10 * time.Millisecond)) },
				net.ErrClosed:          func(c Conn) { c.Close() },
			} {
				task := loop.NewTask()
				accepted, _ := openConnection(t, loop, task)
				time.AfterFunc(20*time.Millisecond, func() { interrupt(accepted) })
				task.Run(func() {
					if err := wait(accepted); !errors.Is(err, expected) {
						t.Errorf("%s: error = %v, expected %v", name, err, expected)
					}
				})
			}
		}
	})
}

// Each task of a ring waits for its turn, in or outside the loop, while others wait for deadlines. A lost wakeup hangs the test.
func TestNoWakeupOrDeadlineIsLost(t *testing.T) {
	runOnEachLoop(t, func(t *testing.T, loop *Loop) {
		const taskCount, lapCount = 16, 50
		var tasks [taskCount]*Task
		for index := range tasks {
			tasks[index] = []func() *Task{loop.NewTask, loop.NewFlushTask}[index%2]()
		}
		var turn atomic.Int64
		var goroutines sync.WaitGroup
		for index, task := range tasks {
			takeTurn := func() {
				for turn.Load()%taskCount != int64(index) {
					task.Wait(time.Time{})
				}
				turn.Add(1)
				tasks[(index+1)%taskCount].Wake()
			}
			goroutines.Go(func() {
				task.Run(func() {
					for range lapCount / 2 {
						takeTurn()
						task.RunBlocking(takeTurn)
					}
				})
			})
			sleeper, deadline := loop.NewTask(), time.Now().Add(time.Duration(index)*5*time.Millisecond)
			goroutines.Go(func() {
				sleeper.Run(func() {
					for time.Now().Before(deadline) {
						sleeper.Wait(deadline)
					}
				})
			})
		}
		goroutines.Wait()
		if turn.Load() != taskCount*lapCount {
			t.Errorf("turn count = %d, expected %d", turn.Load(), taskCount*lapCount)
		}
	})
}

func TestBusyTasksDoNotStarveSocketsOrFlushes(t *testing.T) {
	runOnEachLoop(t, func(t *testing.T, loop *Loop) {
		var isDone atomic.Bool
		var goroutines sync.WaitGroup
		for range 4 {
			task := loop.NewTask()
			goroutines.Go(func() {
				task.Run(func() {
					for !isDone.Load() {
						task.Wake()
						task.Wait(time.Time{})
					}
				})
			})
		}
		task := loop.NewFlushTask()
		accepted, dialed := openConnection(t, loop, task)
		time.AfterFunc(10*time.Millisecond, func() { dialed.Close() })
		task.Run(func() {
			if _, err := accepted.Read(make([]byte, 1)); err != io.EOF || !accepted.IsClosedByPeer() {
				t.Errorf("Read error = %v and IsClosedByPeer = %t, expected EOF and true", err, accepted.IsClosedByPeer())
			}
		})
		isDone.Store(true)
		goroutines.Wait()
	})
}

func TestWatchdogReplacesEachBlockedWorker(t *testing.T) {
	loop := requireSuccess(NewWithWatchdog())
	defer loop.Close()
	taskCount := 2*runtime.GOMAXPROCS(0) + 1
	started, release := make(chan struct{}, taskCount), make(chan struct{})
	defer close(release)
	for index := range taskCount {
		loop.NewTask().Go(func() {
			started <- struct{}{}
			<-release
		})
		select {
		case <-started:
		case <-time.After(30 * time.Second):
			t.Fatalf("a task did not start behind %d blocked ones", index)
		}
	}
}
