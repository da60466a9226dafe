package localcluster

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// shutdownTimeout is the time between SIGTERM and SIGKILL.
	shutdownTimeout = 8 * time.Second
	// drainTimeout replaces it for a node that may wait for load balancers.
	drainTimeout = 90 * time.Second
	logTailSize  = 2048
)

// process is one run of a node.
type process struct {
	command  *exec.Cmd
	exited   chan struct{} // Closed once the process has been reaped.
	isPaused atomic.Bool
	// isExitExpected is set before the launcher ends the process.
	isExitExpected atomic.Bool
}

// startProcess starts command with its output appended to logPath.
//
// The node cannot outlive the launcher: it exits when the pipe on its standard input closes, and
// getProcessAttributes covers a node that is paused at that moment.
func startProcess(command *exec.Cmd, logPath string, assignment coreAssignment, reportUnexpectedExit func(*os.ProcessState)) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	if _, err := command.StdinPipe(); err != nil {
		return nil, err
	}
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, getProcessAttributes()
	started, startResult := &process{command: command, exited: make(chan struct{})}, make(chan error)
	go func() {
		// Linux sends the parent-death signal when the starting thread ends, so this goroutine holds on to it.
		// The thread keeps the node's assignment, and therefore ends with the goroutine.
		runtime.LockOSThread()
		defer close(started.exited)
		setThreadAffinity(assignment.cores) // The process inherits it.
		err := command.Start()
		startResult <- err
		if err != nil {
			return
		}
		_ = command.Wait() // The outcome is in command.ProcessState.
		if !started.isExitExpected.Load() {
			reportUnexpectedExit(command.ProcessState)
		}
	}()
	return started, <-startResult
}

func (p *process) getState() NodeState {
	select {
	case <-p.exited:
		return StateExited
	default:
	}
	if p.isPaused.Load() {
		return StatePaused
	}
	return StateRunning
}

func (p *process) setPaused(isPaused bool) error {
	signal := syscall.SIGCONT
	if isPaused {
		signal = syscall.SIGSTOP
	}
	err := p.command.Process.Signal(signal)
	if errors.Is(err, os.ErrProcessDone) {
		return errors.New("the node is not running; restart it")
	}
	p.isPaused.Store(isPaused)
	return err
}

// kill sends SIGKILL and waits for the exit.
func (p *process) kill() {
	p.isExitExpected.Store(true)
	_ = p.command.Process.Kill() // Fails only if the process has exited.
	<-p.exited
}

// shutDown ends the process gracefully. The second signal keeps it from waiting for load balancers.
func (p *process) shutDown() { p.signalAndWait(shutdownTimeout, syscall.SIGTERM, syscall.SIGINT) }

// drainAndShutDown ends the process as systemd would.
func (p *process) drainAndShutDown() { p.signalAndWait(drainTimeout, syscall.SIGTERM) }

// signalAndWait kills the process if it has not exited after timeout.
func (p *process) signalAndWait(timeout time.Duration, signals ...syscall.Signal) {
	p.isExitExpected.Store(true)
	for _, signal := range signals {
		_ = p.command.Process.Signal(signal) // This and setPaused fail only if the process has exited.
	}
	_ = p.setPaused(false)
	select {
	case <-p.exited:
	case <-time.After(timeout):
		p.kill()
	}
}

// readLogTail returns the last lines of a log, or nothing if it cannot be read.
func readLogTail(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	_, seekError := file.Seek(-logTailSize, io.SeekEnd) // Fails for a shorter file.
	tail, _ := io.ReadAll(file)
	if seekError == nil {
		_, tail, _ = bytes.Cut(tail, []byte("\n"))
	}
	return bytes.TrimSpace(tail)
}
