package bench

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os/exec"
	"sync"
	"time"
)

// minPause is the shortest oversleep that counts as a pause of the machine.
const minPause = 5 * time.Millisecond

// PrintPauses sleeps in steps of 1 ms until ctx is done or output is closed. For each step that
// overran by minPause it prints its end time and the overrun, in nanoseconds. It also prints one
// step a second, so that it notices when its reader has exited.
func PrintPauses(ctx context.Context, output io.Writer) error {
	const step = time.Millisecond
	for count, previous := 0, time.Now(); ctx.Err() == nil; count++ {
		time.Sleep(step)
		now := time.Now()
		if overrun := now.Sub(previous) - step; overrun >= minPause || count%1000 == 0 {
			if _, err := fmt.Fprintln(output, now.UnixNano(), int64(overrun)); err != nil {
				return err
			}
		}
		previous = now
	}
	return nil
}

type pause struct {
	endUnixNano int64
	duration    time.Duration
}

// pauseMonitor collects the pauses of an idle child process, which no server or load generator
// code can have caused other than by occupying the cores.
type pauseMonitor struct {
	mutex  sync.Mutex
	pauses []pause
}

// collectPauses runs a command that calls PrintPauses, until ctx is done.
func (m *pauseMonitor) collectPauses(ctx context.Context, arguments []string) error {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	for reader := bufio.NewReader(output); ; {
		var next pause
		if _, err := fmt.Fscanln(reader, &next.endUnixNano, &next.duration); err != nil {
			return command.Wait()
		}
		if next.duration >= minPause {
			m.mutex.Lock()
			m.pauses = append(m.pauses, next)
			m.mutex.Unlock()
		}
	}
}

// recordPauses adds the pauses that ended in [start, end) to target.
func (m *pauseMonitor) recordPauses(target *histogram, start, end time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, pause := range m.pauses {
		if pause.endUnixNano >= start.UnixNano() && pause.endUnixNano < end.UnixNano() {
			target.recordDuration(pause.duration)
		}
	}
}
