package eventloop

import (
	"container/list"
	"runtime"
	"sync"
	"time"
)

// journal/bugs/tls-handshake-collapse.md has the measurements.
const (
	// taskTimeSlice is the time for which each parallel turn may follow another between two rounds.
	taskTimeSlice = 2 * time.Millisecond
	// While PriorityPreferred sockets have a backlog, tasks get one part in backlogTaskDivisor of the rounds' time.
	backlogTaskDivisor = 8
	// preemptionInterval is that of the Go scheduler. A longer turn has let the loop run meanwhile.
	preemptionInterval = 10 * time.Millisecond
	// maxBlockingTurn is the time after which a turn, which may wait for a file, no longer holds up other priorities.
	maxBlockingTurn = 100 * time.Millisecond
	// turnsPerUsedCore parallel turns, and one more, let the process grow into idle cores.
	turnsPerUsedCore = 1.5
	// maxFIFOWait is the wait of a key's oldest task from which its newest goes first. In a standing queue, the oldest
	// would end just as its client times out, and the work would be lost.
	maxFIFOWait = 100 * time.Millisecond
)

// taskWeights are the priorities' shares of the tasks' time.
var taskWeights = [priorityCount]time.Duration{
	PriorityPeer: 32, PriorityBulk: 2, PriorityPreferred: 16, PriorityNormal: 4, PriorityLow: 1, PriorityUpload: 8,
	PriorityExcess: 8,
}

// taskScheduler grants the turns of a loop's tasks.
type taskScheduler struct {
	mutex   sync.Mutex // protects the fields below
	classes [priorityCount]taskClass
	// virtualTime is that of the class with the latest turn.
	virtualTime                time.Duration
	waitingCount, runningCount int
	// extraTurns is the count of parallel turns beyond the first.
	extraTurns int
	// usedTime is the time of the ended turns that no round has yet made up for, divided among the parallel ones.
	usedTime time.Duration
	// isStopped says that no round follows, so no task waits.
	isStopped bool
}

// taskClass has the tasks of one priority.
type taskClass struct {
	// rotation has a *taskQueue for each key with waiting tasks.
	rotation list.List
	byKey    map[any]*taskQueue
	// virtualTime is the time of the class's turns over its weight.
	virtualTime  time.Duration
	runningCount int
	// grantedAt is the start of the latest turn.
	grantedAt time.Duration
}

// taskQueue has one key's waiting tasks, oldest first. Those that have had a turn precede the others.
type taskQueue struct {
	started, unstarted list.List
	element            *list.Element // in taskClass.rotation
}

// addTask queues the task, and reports whether it got its turn at once.
func (s *taskScheduler) addTask(task *Task, now time.Duration) (isGranted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	class := &s.classes[task.priority]
	if class.rotation.Len() == 0 { // An idle class saves up no time.
		class.virtualTime = max(class.virtualTime, s.virtualTime)
	}
	queue := class.byKey[task.key]
	if queue == nil {
		if class.byKey == nil {
			class.byKey = map[any]*taskQueue{}
		}
		queue = new(taskQueue)
		class.byKey[task.key], queue.element = queue, class.rotation.PushBack(queue)
	}
	task.since, task.element = now, queue.getList(task).PushBack(task)
	s.waitingCount++
	s.grantTurnsLocked(now)
	return task.element == nil
}

func (q *taskQueue) getList(task *Task) *list.List {
	if task.hasStarted {
		return &q.started
	}
	return &q.unstarted
}

// removeTask reports false if the task has got its turn.
func (s *taskScheduler) removeTask(task *Task) (isRemoved bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRemoved = task.element != nil; isRemoved {
		s.dequeueLocked(task)
	}
	return isRemoved
}

func (s *taskScheduler) dequeueLocked(task *Task) {
	class := &s.classes[task.priority]
	queue := class.byKey[task.key]
	queue.getList(task).Remove(task.element)
	task.element = nil
	s.waitingCount--
	if queue.started.Len()+queue.unstarted.Len() == 0 {
		class.rotation.Remove(queue.element)
		delete(class.byKey, task.key)
	}
}

// endTurn charges the task's turn, and reports whether other tasks wait for the next round.
func (s *taskScheduler) endTurn(task *Task, now time.Duration) (needsRound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	class, duration := &s.classes[task.priority], now-task.since
	class.virtualTime += duration / taskWeights[task.priority]
	s.usedTime += min(duration, preemptionInterval) / time.Duration(s.extraTurns+1)
	class.runningCount--
	s.runningCount--
	s.grantTurnsLocked(now)
	return s.waitingCount > 0 && s.usedTime >= taskTimeSlice
}

// endRound gives the tasks their time after a round, and reports whether any got a turn.
func (s *taskScheduler) endRound(
	now, roundTime time.Duration, hasPreferredBacklog bool, cores *coreMeter,
) (hasGranted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if hasPreferredBacklog {
		s.usedTime = max(s.usedTime-roundTime/backlogTaskDivisor, 0)
	} else {
		s.usedTime = 0
	}
	waitingCount := s.waitingCount
	if waitingCount > 0 {
		s.extraTurns = min(int(turnsPerUsedCore*cores.measureCores(now)), runtime.GOMAXPROCS(0)-1)
		s.grantTurnsLocked(now)
	}
	return s.waitingCount < waitingCount
}

// GetTaskDelay returns the wait of the oldest task that is yet to start, of the key of priority whose turn is next.
func (l *Loop) GetTaskDelay(priority Priority) time.Duration {
	l.tasks.mutex.Lock()
	defer l.tasks.mutex.Unlock()
	if next := l.tasks.classes[priority].rotation.Front(); next != nil {
		if oldest := next.Value.(*taskQueue).unstarted.Front(); oldest != nil {
			return time.Since(l.start) - oldest.Value.(*Task).since
		}
	}
	return 0
}

func (s *taskScheduler) stop() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
	s.grantTurnsLocked(0)
}

func (s *taskScheduler) grantTurnsLocked(now time.Duration) {
	for s.waitingCount > 0 && (s.usedTime < taskTimeSlice || s.isStopped) {
		class := s.chooseClassLocked(now)
		if class == nil {
			return
		}
		queue := class.rotation.Front().Value.(*taskQueue)
		class.rotation.MoveToBack(queue.element)
		task := queue.chooseTask(now)
		s.dequeueLocked(task)
		s.virtualTime, task.since = max(s.virtualTime, class.virtualTime), now
		class.grantedAt = now
		class.runningCount++
		s.runningCount++
		if task.handleGrant != nil {
			task.handleGrant()
			task.handleGrant = nil
		}
		task.granted <- struct{}{}
	}
}

// chooseClassLocked returns the waiting class with the least virtual time, or nil if no turn is free. The turns of
// PriorityBulk, which are long for a large input, and those of a stalled class count only against their own class.
func (s *taskScheduler) chooseClassLocked(now time.Duration) (chosen *taskClass) {
	var ownCounts [priorityCount]int
	sharedCount := s.runningCount
	for priority := range priorityCount {
		if class := &s.classes[priority]; priority == PriorityBulk || now-class.grantedAt >= maxBlockingTurn {
			ownCounts[priority] = class.runningCount
			sharedCount -= class.runningCount
		}
	}
	for priority := range priorityCount {
		class, runningCount := &s.classes[priority], sharedCount+ownCounts[priority]
		if class.rotation.Len() > 0 && (runningCount <= s.extraTurns || s.isStopped) &&
			(chosen == nil || class.virtualTime < chosen.virtualTime) {
			chosen = class
		}
	}
	return chosen
}

func (q *taskQueue) chooseTask(now time.Duration) *Task {
	if oldest := q.started.Front(); oldest != nil {
		return oldest.Value.(*Task)
	} else if oldest := q.unstarted.Front().Value.(*Task); now-oldest.since < maxFIFOWait {
		return oldest
	}
	return q.unstarted.Back().Value.(*Task)
}
