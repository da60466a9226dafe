package eventloop

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// runTasks returns when every body has returned.
func runTasks(bodies ...func(*ManualLoop, *Task)) {
	loop, runningCount := NewManual(), len(bodies)
	defer loop.Close()
	for _, body := range bodies {
		task := loop.NewTask()
		task.Go(func() {
			body(loop, task)
			runningCount--
		})
	}
	for runningCount > 0 {
		loop.Poll(time.Millisecond)
		loop.PollAfter(10 * time.Microsecond)
	}
}

// startServer returns a function that connects a task to a server with the given handler.
func startServer(t *testing.T, handle func(net.Conn)) func(*ManualLoop, *Task) Conn {
	if !SupportsDial {
		t.Skip("this system has no task sockets")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go func() {
				defer accepted.Close()
				handle(accepted)
			}()
		}
	}()
	return func(loop *ManualLoop, task *Task) Conn {
		connection, err := loop.Dial(task, listener.Addr().(*net.TCPAddr), time.Now().Add(time.Minute))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { connection.Close() })
		return connection
	}
}

// The server replies only once it has every task's message, which exceeds the socket buffers.
func TestBlockedSocketDoesNotBlockOtherTasks(t *testing.T) {
	const taskCount = 3
	message := bytes.Repeat([]byte("0123456"), 1<<21)
	var pendingMessages sync.WaitGroup
	pendingMessages.Add(taskCount)
	connect := startServer(t, func(connection net.Conn) {
		received, _ := io.ReadAll(io.LimitReader(connection, int64(len(message))))
		pendingMessages.Done()
		pendingMessages.Wait()
		_, _ = connection.Write(received)
	})
	runTasks(slices.Repeat([]func(*ManualLoop, *Task){func(loop *ManualLoop, task *Task) {
		connection := connect(loop, task)
		_, writeErr := connection.Write(message)
		reply, readErr := io.ReadAll(connection)
		if err := errors.Join(writeErr, readErr); err != nil || !bytes.Equal(reply, message) {
			t.Errorf("reply has %d bytes with error %v, expected the %d bytes of the message", len(reply), err, len(message))
		}
	}}, taskCount)...)
}

func TestSocketReportsDeadlineAndClose(t *testing.T) {
	connect := startServer(t, func(net.Conn) { <-t.Context().Done() })
	runTasks(func(loop *ManualLoop, task *Task) {
		connection, buffer := connect(loop, task), make([]byte, 64<<20)
		_ = connection.SetDeadline(time.Now().Add(5 * time.Millisecond))
		_, readErr := connection.Read(buffer)
		_, _ = connection.Write(buffer)
		writeErr := connection.Flush()
		if !errors.Is(readErr, os.ErrDeadlineExceeded) || !errors.Is(writeErr, os.ErrDeadlineExceeded) {
			t.Errorf("errors are %v and %v, expected timeouts", readErr, writeErr)
		}
		connection.Close()
		if _, err := connection.Read(buffer); !errors.Is(err, net.ErrClosed) {
			t.Errorf("error after Close is %v, expected %v", err, net.ErrClosed)
		}
	})
}

func TestDialReportsRefusal(t *testing.T) {
	if !SupportsDial {
		t.Skip("this system has no task sockets")
	}
	listener := requireSuccess(net.Listen("tcp", "127.0.0.1:0"))
	defer requireSuccess(net.Dial("tcp", listener.Addr().String())).Close()
	defer requireSuccess(listener.Accept()).Close() // Keeps the port in use.
	listener.Close()
	runTasks(func(loop *ManualLoop, task *Task) {
		if _, err := loop.Dial(task, listener.Addr().(*net.TCPAddr), time.Now().Add(time.Minute)); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("error = %v, expected a refusal", err)
		}
	})
}

func TestSleepsAndBlockingCallsOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		checkElapsed := func(expected time.Duration) {
			if elapsed := time.Since(start); elapsed < expected || elapsed > expected+time.Millisecond {
				t.Errorf("task resumed after %v, expected %v", elapsed, expected)
			}
		}
		runTasks(func(loop *ManualLoop, task *Task) {
			task.RunBlocking(func() { time.Sleep(time.Second) })
			checkElapsed(time.Second)
		}, func(loop *ManualLoop, task *Task) {
			task.Sleep(time.Second / 2)
			checkElapsed(time.Second / 2)
		})
	})
}
