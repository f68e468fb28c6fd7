package bench

import (
	"fmt"
	"sync"

	"github.com/zorvanne/cutover/internal/harness/testbed"
)

// backupTable holds the latest backup of each event target.
type backupTable struct {
	// mutex is held during a copy, so that a restore waits for a backup in progress.
	mutex    sync.Mutex
	restores map[string]func() error
}

func (t *backupTable) takeBackup(target string, processes testbed.Processes) (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.restores == nil {
		t.restores = map[string]func() error{}
	}
	t.restores[target], err = processes.CopyDisks()
	return err
}

// restoreBackup kills the processes of target and restores their disks. end starts them again.
func (t *backupTable) restoreBackup(target string, processes testbed.Processes) (end func() error, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	restore := t.restores[target]
	if restore == nil {
		return nil, fmt.Errorf("restore_backup of %s started before its backup event", target)
	}
	restart := processes.Kill()
	return func() error { restart(); return nil }, restore()
}
