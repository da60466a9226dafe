package sink

import (
	"log/slog"
	"sync"
	"time"

	"github.com/feeddb/feeddb/client"
)

// logInterval is the least time between two log lines with the same event and error code.
const logInterval = 10 * time.Second

// FailureLog limits the rate of warnings. It is safe for concurrent use.
type FailureLog struct {
	logger *slog.Logger

	mutex    sync.Mutex // Guards loggedAt.
	loggedAt map[[2]string]time.Time
}

// NewFailureLog returns a FailureLog that writes to logger.
func NewFailureLog(logger *slog.Logger) *FailureLog {
	return &FailureLog{logger: logger, loggedAt: map[[2]string]time.Time{}}
}

// LogFailure writes a warning, unless a like one was written within logInterval. event must be a constant.
func (l *FailureLog) LogFailure(event string, cause error, attributes ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if key := [2]string{event, string(client.GetCode(cause))}; time.Since(l.loggedAt[key]) >= logInterval {
		l.loggedAt[key] = time.Now()
		l.logger.Warn(event, append(attributes, "error", cause)...)
	}
}
