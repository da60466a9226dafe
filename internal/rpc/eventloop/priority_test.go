package eventloop

import (
	"testing"
	"time"
)

func TestOrderOfQueuedTasks(t *testing.T) {
	for _, testCase := range []struct {
		busyTime                   time.Duration
		queuedKinds, expectedKinds string
	}{
		{0, "rrrraauu", "uauarrrr"},
		{0, "rrraaa", "rarara"},
		{maxBurstTime, "rrrrrrrraau", "urrrrrrarra"},
		{maxBurstTime, "uuurrr", "ururur"},
	} {
		loop, kinds := &Loop{workers: workerPool{busyTime: testCase.busyTime}}, map[*Task]rune{}
		for _, kind := range testCase.queuedKinds {
			task := loop.NewTask()
			task.SetUrgent(kind == 'u')
			task.state, kinds[task] = stateWaiting, kind
			loop.wakeIntoLocked(task, map[rune]*taskQueue{'r': &loop.ready, 'a': &loop.arrivals, 'u': &loop.ready}[kind])
		}
		actualKinds := ""
		for loop.countRoundTasksLocked() > 0 {
			actualKinds += string(kinds[loop.popTaskLocked()])
		}
		if actualKinds != testCase.expectedKinds {
			t.Errorf("%+v: the order of urgent (u), ready (r) and arriving (a) tasks is %s", testCase, actualKinds)
		}
	}
}
